"""Ties, views, dtypes, buffers and extra state, from the initial file to a committed version."""

import argparse
import io
import uuid

import pytest
import torch
from safetensors.torch import load_file, save_file
from torch import nn

from blockfed.cli.exchange import fetch_version, submit_update
from blockfed.errors import ConfigurationError
from blockfed.model.record import compute_digest
from blockfed.model.schema import TensorKind
from blockfed.protocol.rpc import Address
from blockfed.server.cluster.initialize import initialize_federation
from blockfed.server.metadata.peers import MemberSpec
from blockfed.site.exchange import TrainedFile
from blockfed.storage.checkpoint import Checkpoint
from blockfed.storage.overlaps import find_overlaps
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model
from blockfed.torch.module.binding import ModelBinding

TIMEOUT = 60
FLOAT8_NAMES = "float8_e4m3fn", "float8_e5m2"
QUANTIZED_DTYPES = [
    getattr(torch, name)
    for name in dir(torch)
    if name.startswith(("float8_", "float4_")) and name not in FLOAT8_NAMES
]
CONSTANT_DTYPES = [
    getattr(torch, name)
    for name in ("bool", "uint16", "uint32", "uint64", "complex64", "float64", *FLOAT8_NAMES)
]
VIEWS = {"tie": lambda x: x, "transpose": lambda x: x.T, "rows": lambda x: x[1:3]}


def write_config(directory, *patterns):
    blocks = (f'{{ name = "{i}", tensors = ["{x}"] }}' for i, x in enumerate(patterns))
    (path := directory / "federation.toml").write_text(
        f'name = "test"\nblocks = [{", ".join(blocks)}]\n'
        "rounds = { min_contributors = 1, close_when_complete = true }\n"
    )
    return path


def initialize_schema(model_path, *patterns):
    """Return the schema that `blockfed init` creates, with one block for each pattern."""
    directory, address = model_path.parent, Address(node="replica-0", host="127.0.0.1", port=1)
    members = [MemberSpec(address=address, etcd_peer_port=2, etcd_client_port=3)]
    config_path = write_config(directory, *patterns)
    output_directory = directory / uuid.uuid4().hex
    federation = initialize_federation(config_path, model_path, output_directory, members, [])
    return federation.layout.schema


def build_tied_model(view):
    model = nn.ModuleDict({name: nn.Linear(4, 4) for name in "ab"})
    model["b"].weight = nn.Parameter(VIEWS[view](model["a"].weight.data))
    return model


@pytest.mark.parametrize("view", VIEWS)
def test_shared_elements_in_two_blocks_are_refused_everywhere(tmp_path, view):
    model, path = build_tied_model(view), tmp_path / "model.pt"
    torch.save({name: tensor.clone() for name, tensor in model.state_dict().items()}, path)
    untied_schema = initialize_schema(path, "a.*", "b.*")
    torch.save(model.state_dict(), path)

    for read_model in (
        lambda: initialize_schema(path, "a.*", "b.*"),
        lambda: write_initial_model(model, tmp_path / "initial", tmp_path / "federation.toml"),
        lambda: TrainedFile(path, untied_schema),
        lambda: ModelBinding(model, untied_schema, ()),
    ):
        with pytest.raises(ConfigurationError, match=r"'a\.weight' in .*'b\.weight' in"):
            read_model()


@pytest.mark.parametrize("view", VIEWS)
def test_shared_elements_in_one_block_are_accepted(tmp_path, view):
    model, path = build_tied_model(view), tmp_path / "model.pt"
    torch.save(model.state_dict(), path)

    schema = initialize_schema(path, "*")

    assert ("b.weight" in schema.tensors) == (view != "tie")
    assert set(TrainedFile(path, schema)) == schema.tensors.keys()
    assert ModelBinding(model, schema, ()).tensors.keys() == schema.tensors.keys()


def test_tied_name_that_the_initial_file_dropped_is_not_submitted(tmp_path):
    state = build_tied_model("tie").state_dict()
    torch.save(state, tmp_path / "trained.pt")
    del state["b.weight"]
    save_file(state, tmp_path / "model.safetensors")

    schema = initialize_schema(tmp_path / "model.safetensors", "*")

    assert set(TrainedFile(tmp_path / "trained.pt", schema)) == state.keys()


@pytest.mark.parametrize("axis", range(2))
def test_disjoint_views_do_not_overlap(axis):
    assert find_overlaps(dict(zip("qkv", torch.ones(6, 6).chunk(3, axis), strict=True))) == []


def test_pattern_without_the_wrapper_prefix_names_it(tmp_path):
    torch.save({"module.a.weight": torch.ones(2)}, path := tmp_path / "model.pt")
    with pytest.raises(ConfigurationError, match=r"prefix of 'module\.a\.weight'"):
        initialize_schema(path, "a.*")
    schema = initialize_schema(path, "module.a.*")

    torch.save({"_forward_module.a._checkpoint_wrapped_module.weight": torch.ones(2)}, path)

    assert list(TrainedFile(path, schema)) == ["module.a.weight"]


@pytest.mark.parametrize("save", [torch.save, save_file])
@pytest.mark.parametrize("dtype", QUANTIZED_DTYPES, ids=str)
def test_quantized_dtype_enters_no_schema(tmp_path, dtype, save):
    save({"base": torch.ones(4, dtype=torch.uint8).view(dtype)}, tmp_path / "model")
    with pytest.raises(ConfigurationError, match=r"'base'.*remove it.*dequantize"):
        initialize_schema(tmp_path / "model", "*")


@pytest.mark.parametrize("save", [torch.save, save_file])
@pytest.mark.parametrize("dtype_name", FLOAT8_NAMES)
def test_float8_tensor_keeps_its_bytes_in_the_frozen_base(tmp_path, dtype_name, save):
    save(
        {"base": torch.ones(4, dtype=torch.uint8).view(getattr(torch, dtype_name))},
        tmp_path / "model",
    )

    assert initialize_schema(tmp_path / "model", "*").frozen_base == {
        "base": (compute_digest(bytes([1] * 4)),)
    }


def test_float8_base_must_match_a_dequantized_one(tmp_path):
    model, path = nn.Linear(8, 8), tmp_path / "model.pt"
    model.weight = nn.Parameter(model.weight.to(torch.float8_e4m3fn), requires_grad=False)
    torch.save({name: tensor.float() for name, tensor in model.state_dict().items()}, path)
    binding, arrays = ModelBinding(model, initialize_schema(path, "*"), ()), dict(Checkpoint(path))

    binding.load_version(arrays)
    with pytest.raises(ConfigurationError, match="'weight' differ"):
        binding.load_version(arrays | {"weight": -arrays["weight"]})


def test_complex128_buffer_names_a_remedy(tmp_path):
    model, paths = nn.Linear(2, 2), (tmp_path / "model", tmp_path / "federation.toml")
    model.register_buffer("phase", torch.ones(2, dtype=torch.complex128))
    with pytest.raises(ConfigurationError, match=r"'phase'.*convert it to complex64"):
        write_initial_model(model, *paths)

    model.phase = model.phase.to(torch.complex64)
    write_initial_model(model, *paths)

    assert 'constants = ["phase"]' in paths[1].read_text()


def test_module_decides_kinds_that_the_configuration_omits(tmp_path):
    model = nn.ParameterDict({name: nn.Parameter(torch.ones(2)) for name in ("mean", "var")})
    model.register_buffer("prototypes", torch.ones(2))

    write_initial_model(model, tmp_path / "model", write_config(tmp_path, "*"))

    tensors = initialize_schema(tmp_path / "model", "*").tensors
    assert tensors["mean"].kind is tensors["var"].kind is TensorKind.PARAMETER
    assert tensors["prototypes"].kind is TensorKind.BUFFER


class ExtraStateLayer(nn.Module):
    def __init__(self, extra_state):
        super().__init__()
        self.extra_states = [extra_state]

    def get_extra_state(self):
        return self.extra_states[0]

    def set_extra_state(self, state):
        self.extra_states = [state]


def test_remedy_for_an_object_as_extra_state_works(tmp_path):
    extra_states = argparse.Namespace(), torch.ones(2)
    model, path = nn.Sequential(*map(ExtraStateLayer, extra_states)), tmp_path / "model.pt"
    torch.save(model.append(nn.Linear(2, 2)).state_dict(), path)
    with pytest.raises(ConfigurationError) as error:
        Checkpoint(path)

    remedy = str(error.value).partition("write it with ")[2]
    eval(remedy, {"torch": torch, "model": model, "path": path})

    assert initialize_schema(path, "*").tensors["1._extra_state"].kind is TensorKind.CONSTANT


def build_mixed_model(fill_value=0):
    """Return a layer with a tie, all kinds of extra state, and frozen tensors of every dtype."""
    layer = nn.Linear(4, 2)
    layer.weight_alias = layer.weight
    for index, dtype in enumerate(CONSTANT_DTYPES + QUANTIZED_DTYPES):
        values = torch.full((4, 16), fill_value, dtype=torch.uint8)
        layer.register_buffer(f"buffer{index}", values.clone().view(dtype))
        layer.register_parameter(f"frozen{index}", nn.Parameter(values.view(dtype), False))
    tensor_state = torch.zeros(fill_value, dtype=torch.uint8)
    extra_states = tensor_state, None, io.BytesIO(), io.BytesIO(b"state"), {"scale": torch.ones(1)}
    layer.children_with_state = nn.ModuleList(map(ExtraStateLayer, extra_states))
    return nn.Sequential(layer)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("kinds")
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(build_mixed_model(1), model_path, config_path)
    with config_path.open("a") as file:
        file.write("[rounds]\nmin_contributors = 1\nclose_when_complete = true\n")
    with LocalCluster(
        config_path, model_path, directory / "cluster", replica_count=1, worker_count=1
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def site_directory(cluster):
    return cluster.enroll_site("site")


def train_step(model, optimizer):
    model(torch.randn(4, 4)).square().mean().backward()
    optimizer.step()
    return model[0].weight.detach().clone()


def train_in_rounds(model, optimizer, site_directory):
    for training_round in join_federation(model, site_directory, round_count=1, timeout=TIMEOUT):
        weight = train_step(model, optimizer)
        training_round.finish_step({"0": 50}, example_count=4)
        training_round.submit({"0": 50})
    return weight


def train_continuously(model, optimizer, site_directory):
    with join_continuously(
        model, site_directory, example_counts={"0": 50}, steps_per_round=1, timeout=TIMEOUT
    ) as site:
        weight = train_step(model, optimizer)
        site.finish_step(example_count=4)
    return weight


def train_through_files(model, optimizer, site_directory):
    base_path, trained_path = site_directory / "base.safetensors", site_directory / "trained.pt"
    fetch_version(site_directory, base_path, timeout=TIMEOUT)
    model.load_state_dict(load_file(base_path), strict=False)
    weight = train_step(model, optimizer)
    torch.save(model.state_dict(), trained_path)
    submit_update(site_directory, trained_path, ["0=50"], base_path, timeout=TIMEOUT)
    return weight


@pytest.mark.parametrize("train_model", [train_in_rounds, train_continuously, train_through_files])
def test_mixed_model_is_trained(cluster, site_directory, tmp_path, train_model):
    model, path = build_mixed_model(), tmp_path / "version.safetensors"
    base_number = cluster.operator.export_version(path, timeout=TIMEOUT)

    expected_weight = train_model(model, torch.optim.SGD(model.parameters(), 0.1), site_directory)

    cluster.operator.export_version(path, base_number + 1, timeout=TIMEOUT)
    torch.testing.assert_close(load_file(path)["0.weight"], expected_weight)
    for name, tensor in model[0].state_dict().items():
        if name.startswith(("buffer", "frozen")):  # constants are loaded, and the others are kept
            assert (tensor.view(torch.uint8) == (tensor.dtype in CONSTANT_DTYPES)).all(), name


@pytest.mark.parametrize("train_model", [train_in_rounds, train_continuously])
def test_changed_buffer_that_a_file_made_a_parameter_is_refused(tmp_path, train_model):
    model, path = nn.Sequential(nn.Linear(4, 2)), tmp_path / "model.pt"
    model.register_buffer("prototypes", torch.ones(2))
    model.register_buffer("frequencies", torch.ones(2))
    torch.save(model.state_dict(), path)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    with LocalCluster(
        write_config(tmp_path, "*"), path, tmp_path / "cluster", replica_count=1, worker_count=1
    ) as cluster:
        model.register_forward_hook(lambda module, _, output: output * module.prototypes.mul_(0.5))
        with pytest.raises(ConfigurationError, match="buffers 'prototypes', which the federation"):
            train_model(model, optimizer, cluster.enroll_site("site"))

        assert not cluster.operator.get_record(cluster.close_round()).ledger.updates


def test_changed_buffer_of_an_undeclared_block_is_no_error(tmp_path):
    model, path = nn.ModuleDict({"a": nn.Linear(4, 2), "b": nn.Linear(4, 2)}), tmp_path / "model.pt"
    model.b.register_buffer("prototypes", torch.ones(2))
    torch.save(model.state_dict(), path)
    config_path = write_config(tmp_path, "a.*", "b.*")
    with LocalCluster(config_path, path, tmp_path / "cluster", 1, 1) as cluster:
        for training_round in join_federation(model, cluster.enroll_site("site"), round_count=1):
            model.a(torch.randn(8, 4)).sum().backward()
            torch.optim.SGD(model.parameters(), 0.1).step()
            model.b.prototypes.mul_(0.5)

            assert training_round.submit({"0": 50, "1": 0})


def test_extension_stores_a_tie_once_and_within_one_block(tmp_path):
    weight, new_weight, path = torch.ones(4), torch.ones(4), tmp_path / "model.pt"
    torch.save({"a.x": weight, "a.y": weight.clone()}, path)
    with LocalCluster(
        write_config(tmp_path, "a.*"), path, tmp_path / "cluster", replica_count=1, worker_count=1
    ) as cluster:
        config_path, state = write_config(tmp_path, "a.*", "b.*"), {"a.x": weight, "a.y": weight}
        for view in (weight, weight[1:]):
            torch.save({"b.x": view} | state, path)
            with pytest.raises(ConfigurationError, match=r"'a\..' in .*'b\.x' in"):
                cluster.operator.extend_model(config_path, path, TIMEOUT)
        torch.save(state | {"b.x": new_weight, "b.y": new_weight}, path)

        number = cluster.operator.extend_model(config_path, path, TIMEOUT)

        cluster.operator.export_version(tmp_path / "version", number, timeout=TIMEOUT)
    assert sorted(load_file(tmp_path / "version")) == ["a.x", "a.y", "b.x"]
