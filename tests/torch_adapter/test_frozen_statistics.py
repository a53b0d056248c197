"""The draft's `frozen_statistics` and `max_local_epochs`, in both loops and on several ranks."""

import copy
import io
import uuid
from collections import OrderedDict
from functools import partial

import pytest
import torch
from torch import distributed, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from blockfed import Client
from blockfed.errors import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.model.schema import TensorHeader, TensorKind, build_schema
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model

TIMEOUT = 60
COUNTS = {"images": 8}
INPUTS = torch.randn(8, 4, generator=torch.Generator().manual_seed(0)) + 2
LIMIT_STEP_COUNT = 2  # of 8 examples, in the draft's two epochs
SETTINGS = """
[rounds]
min_contributors = 1
[cluster]
batch_delay_seconds = 0.05
"""


def create_model():
    torch.manual_seed(0)
    encoder = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    head = nn.Sequential(nn.BatchNorm1d(4), nn.Tanh(), nn.BatchNorm1d(4), nn.Linear(4, 2))
    encoder[1].running_var.fill_(2)
    head[0].running_var.fill_(3)
    return nn.Sequential(OrderedDict(encoder=encoder, head=head))


def train_steps(model, step_count, finish_step):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for _ in range(step_count):
        optimizer.zero_grad()
        (model.train()(INPUTS) - INPUTS[:, :2]).square().mean().backward()
        optimizer.step()
        finish_step()


def run_site(model, site_directory, is_continuous):
    if is_continuous:
        with join_continuously(model, site_directory, COUNTS, timeout=TIMEOUT) as site:
            finish_step = partial(site.finish_step, example_count=8)
            train_steps(model, LIMIT_STEP_COUNT, finish_step)
            values_at_limit = [parameter.detach().clone() for parameter in model.parameters()]
            train_steps(model, 3, finish_step)
            assert all(map(torch.equal, model.parameters(), values_at_limit))
    else:
        rounds = join_federation(model, site_directory, timeout=TIMEOUT)
        site = next(rounds)
        train_steps(model, 5, lambda: site.finish_step(COUNTS, example_count=8))
        site.submit(COUNTS)
        rounds.close()
    assert site.limited_blocks == {"encoder", "head"}


def run_rank(rank, store_path, is_sharded, *arguments):
    distributed.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=2)
    if is_sharded:
        model = fully_shard(create_model(), mesh=init_device_mesh("cpu", (2,)))
    else:
        model = nn.parallel.DistributedDataParallel(create_model())
    run_site(model, *arguments)
    torch.testing.assert_close(model.eval()(INPUTS), train_expected_model().eval()(INPUTS))
    distributed.destroy_process_group()


def train_expected_model():
    model = create_model()
    model.encoder[1].eval()
    model.head[0].eval()
    model.train = lambda mode=True: model if mode else nn.Module.train(model, False)
    train_steps(model, LIMIT_STEP_COUNT, lambda: None)
    return model


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("statistics")
    paths = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(create_model(), paths[1], paths[0])
    paths[0].write_text(paths[0].read_text() + SETTINGS)
    with LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def site_directory(cluster):
    cluster.close_round(TIMEOUT)
    cluster.operator.roll_back(0, TIMEOUT)
    return cluster.enroll_site(uuid.uuid4().hex)


def assert_expected_commit(cluster, site_directory):
    number = cluster.close_round(TIMEOUT)
    with Client(site_directory) as client:
        tensors = client.fetch_version(number, timeout=TIMEOUT).tensors
    for name, expected in train_expected_model().state_dict().items():
        if expected.is_floating_point():
            torch.testing.assert_close(torch.tensor(tensors[name]), expected, msg=name)


def test_draft_freezes_only_pretrained_and_shared_statistics(tmp_path):
    model, config_path = create_model(), tmp_path / "federation.toml"
    write_initial_model(model, tmp_path / "model.safetensors", config_path)
    config = parse_config(config_path.read_text() + "private = true\n")
    headers = {name: TensorHeader(dtype="F32", shape=(4,)) for name in model.state_dict()}
    tensors = build_schema(config, headers).tensors

    assert config.model.frozen_statistics == ("encoder.*", "head.0.running_*")
    constants = [name for name in tensors if tensors[name].kind is TensorKind.CONSTANT]
    assert constants == ["encoder.1.running_mean", "encoder.1.running_var"]


@pytest.mark.parametrize("is_continuous", [False, True])
def test_site_trains_with_frozen_statistics_up_to_the_limit(cluster, site_directory, is_continuous):
    run_site(model := create_model(), site_directory, is_continuous)

    assert_expected_commit(cluster, site_directory)
    assert model.encoder[1].training
    assert model.eval().train().encoder[1].training


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize("is_continuous", [False, True])
def test_every_rank_follows(cluster, site_directory, tmp_path, is_sharded, is_continuous):
    arguments = (tmp_path / "store", is_sharded, site_directory, is_continuous)
    torch.multiprocessing.spawn(run_rank, arguments, nprocs=2)

    assert_expected_commit(cluster, site_directory)


@pytest.mark.filterwarnings("ignore:.*torch.jit.*:DeprecationWarning")
def test_frozen_module_can_be_copied_saved_and_compiled(site_directory):
    with join_continuously(model := create_model(), site_directory, COUNTS, timeout=TIMEOUT):
        torch.save(model.encoder, file := io.BytesIO())
        copies = [
            copy.deepcopy(model.encoder).train(),
            torch.load(io.BytesIO(file.getvalue()), weights_only=False).train(),
            torch.jit.script(model.encoder),
            torch.compile(model.encoder, backend="eager", fullgraph=True).train(),
        ]
        for encoder in copies:
            torch.testing.assert_close(encoder(INPUTS), create_model().encoder.eval()(INPUTS))


def test_frozen_statistics_survive_update_bn_and_refuse_an_unfrozen_copy(site_directory):
    for training_round in join_federation(model := create_model(), site_directory, timeout=TIMEOUT):
        torch.optim.swa_utils.update_bn([INPUTS], model)
        assert (model.encoder[1].running_var == 2).all()
        train_steps(other_model := create_model(), 2, lambda: None)
        model.load_state_dict(other_model.state_dict())
        with pytest.raises(ConfigurationError, match=r"freezes the statistics 'encoder\.1"):
            training_round.submit(COUNTS)
        break
