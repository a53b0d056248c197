"""The frozen base of a PEFT model, with the drafted configuration."""

import contextlib

import pytest
import torch
from torch import distributed, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from blockfed import ChangedConstantError, Client, ConfigurationError, Operator
from blockfed.model.config import parse_config
from blockfed.model.frozen_base import is_rounding_of
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, preview_update, write_initial_model
from blockfed.torch.dp import PrivateTrainer
from blockfed.torch.tensors import constants
from tests.support import run_blockfed

peft = pytest.importorskip("peft")

TIMEOUT = 60
COUNTS = {"base_model": 10_000}
SETTINGS = """
[rounds]
min_contributors = 1
max_norm_ratio = inf  # the tests share a cluster, and differ in their optimizers
[cluster]
batch_delay_seconds = 0.02
"""
WIDTH = 64


class Network(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH))
        self.head = nn.Linear(WIDTH, 1)

    def forward(self, inputs):
        outputs = self.head(self.layers(inputs) * self.scale.to(inputs.dtype))
        return {"loss": (outputs - inputs[:, :1]).square().mean()}


def build_model(seed=0):
    torch.manual_seed(seed)
    config = peft.LoraConfig(r=2, target_modules=["0", "1"], modules_to_save=["head"])
    model = peft.get_peft_model(network := Network(), config)
    network.register_buffer("scale", torch.randn(WIDTH).to(torch.float8_e4m3fn))
    return model


def train_step(model):
    optimizer = torch.optim.Adam([x for x in model.parameters() if x.requires_grad], lr=0.01)
    model(torch.randn(8, WIDTH).to(next(model.parameters()).dtype))["loss"].backward()
    optimizer.step()
    optimizer.zero_grad()


def get_base_weight(model):
    return model.base_model.model.layers[0].base_layer.weight


def assert_has_initial_base(model):
    expected, weight = build_model(), get_base_weight(model)
    weight = weight.full_tensor() if hasattr(weight, "full_tensor") else weight
    assert torch.equal(weight, get_base_weight(expected).to(weight.dtype))
    assert torch.equal(model.scale.float(), expected.scale.float())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("peft")
    paths = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(build_model(), paths[1], paths[0])
    paths[0].write_text(paths[0].read_text() + SETTINGS)
    with LocalCluster(*paths, directory, replica_count=1, worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def site(cluster, enroll_site):
    cluster.close_round()
    cluster.operator.roll_back(0, TIMEOUT)
    return enroll_site(())


def run_rounds(cluster, site, model, edit_model=lambda: None):
    for training_round in join_federation(model, site, round_count=2, timeout=TIMEOUT):
        train_step(model)
        edit_model()
        training_round.submit(COUNTS)
        cluster.close_round()


def run_continuously(cluster, site, model, edit_model=lambda: None):
    with join_continuously(model, site, COUNTS, timeout=TIMEOUT) as continuous_site:
        train_step(model)
        edit_model()
        continuous_site.finish_step(example_count=8)
    cluster.close_round()


def has_trained_adapter(site):
    with Client(site) as client:
        tensors = client.fetch_version(with_frozen_base=False, timeout=TIMEOUT).tensors
    return tensors["base_model.model.layers.0.lora_B.default.weight"].any()


each_loop = pytest.mark.parametrize("run_loop", [run_rounds, run_continuously])


@each_loop
def test_merge_below_the_rounding_error_raises_if_the_adapter_is_reset(cluster, site, run_loop):
    model = build_model()

    def merge_adapter():
        get_base_weight(model).data *= 1 + 2**-22
        nn.init.zeros_(model.base_model.model.layers[0].lora_B["default"].weight)

    with pytest.raises(ChangedConstantError, match=r"layers\.0\.base_layer\.weight"):
        run_loop(cluster, site, model, merge_adapter)


def test_rounding_of_an_undone_merge_in_every_step_is_no_change(cluster, site):
    """PEFT's layer for `nn.MultiheadAttention` merges its adapter in each forward pass."""
    model = build_model().bfloat16()
    weight = get_base_weight(model).data
    with join_continuously(model, site, COUNTS, timeout=TIMEOUT) as continuous_site:
        for _ in range(50):
            train_step(model)
            delta = 0.1 * torch.randn_like(weight)
            weight.add_(delta).sub_(delta)
            continuous_site.finish_step(example_count=8)
    cluster.close_round()

    assert has_trained_adapter(site)


def test_many_changes_of_the_size_of_rounding_errors_are_a_change():
    torch.manual_seed(0)
    layer = nn.Linear(256, 256, dtype=torch.bfloat16).requires_grad_(False)
    (check := constants.ConstantCheck(layer, ["weight"])).record_load(())
    for _ in range(1024):  # 6% of the norm in all
        layer.weight += 2**-9 * layer.weight.std() * torch.randn_like(layer.weight)
        check.count_step()
        check.count_rewrites()

    assert check.list_changes() == ["weight"]


@pytest.mark.parametrize(
    "order",
    [
        "reload copy merge",
        "reload step merge",
        "merge reload",
        "step merge step step reload",
        "step step step reload merge",
        "step merge adapter_reload",
    ],
)
def test_reload_of_the_initial_adapter_and_an_undone_merge_are_no_change(cluster, site, order):
    model = build_model()
    with join_continuously(model, site, COUNTS, timeout=TIMEOUT) as continuous_site:
        state = {
            name: x.clone() for name, x in model.state_dict().items() if "base_layer" not in name
        }
        for action in ["step", *order.split(), "step"]:
            if action == "step":
                train_step(model)
                continuous_site.finish_step(example_count=8)
            elif action == "reload":  # as by a learning rate finder
                model.load_state_dict(state, strict=False)
            elif action == "adapter_reload":
                model.load_state_dict({k: x for k, x in state.items() if "lora" in k}, strict=False)
            elif action == "copy":
                continuous_site.copy_progress()
                train_step(model)
            else:
                model.merge_adapter()
                model.unmerge_adapter()
    cluster.close_round()

    assert has_trained_adapter(site)


@pytest.mark.parametrize("resets_both_matrices", [False, True])
def test_small_merge_after_a_reload_raises(cluster, site, resets_both_matrices):
    model = build_model()
    layer = model.base_model.model.layers[0]
    with contextlib.closing(join_federation(model, site, timeout=TIMEOUT)) as loop:
        training_round = next(loop)
        state = {name: x.clone() for name, x in model.state_dict().items()}
        for index in range(4):
            if index == 2:
                model.load_state_dict(state)
            train_step(model)
        get_base_weight(model).data *= 1 + 2**-22
        nn.init.zeros_(layer.lora_B["default"].weight)
        if resets_both_matrices:
            layer.reset_lora_parameters("default", True)

        with pytest.raises(ChangedConstantError):
            training_round.submit(COUNTS)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it equals an undone merge")
def test_small_merge_before_a_reload_raises(cluster, site):
    model = build_model()
    with contextlib.closing(join_federation(model, site, timeout=TIMEOUT)) as loop:
        training_round = next(loop)
        state = {name: x.clone() for name, x in model.state_dict().items() if "lora" in name}
        for _ in range(2):
            train_step(model)
        get_base_weight(model).data *= 1 + 2**-22
        model.load_state_dict(state, strict=False)

        with pytest.raises(ChangedConstantError):
            training_round.submit(COUNTS)


EQUALS_RELOAD = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="it equals a reload"
)


@pytest.mark.parametrize("loaded_scale", [1.001, pytest.param(1.0, marks=EQUALS_RELOAD)])
def test_merge_of_scales_that_round_to_one_raises(tmp_path, loaded_scale):
    config = peft.IA3Config(target_modules=["0"], feedforward_modules=[])
    model = peft.get_peft_model(nn.Sequential(nn.Linear(WIDTH, WIDTH)).bfloat16(), config)
    layer, paths = model.base_model.model[0], (tmp_path / "federation.toml", tmp_path / "model")
    layer.ia3_l["default"].data = torch.full((WIDTH, 1), loaded_scale)
    write_initial_model(model, paths[1], paths[0])
    with LocalCluster(*paths, tmp_path, replica_count=1, worker_count=1) as cluster:
        loop = join_federation(model, cluster.enroll_site("site"), timeout=TIMEOUT)
        with contextlib.closing(loop):
            training_round = next(loop)
            if loaded_scale == 1:
                (-layer.ia3_l["default"].sum()).backward()
                torch.optim.SGD(layer.ia3_l.values(), lr=0.001).step()
            layer.merge()
            layer.reset_ia3_parameters("default")

            with pytest.raises(ChangedConstantError, match=r"0\.base_layer"):
                training_round.submit(COUNTS)


def test_gate_that_saturates_at_one_is_no_merge(tmp_path):
    model = peft.get_peft_model(
        nn.Sequential(nn.Linear(WIDTH, WIDTH)), peft.LoraConfig(r=2, target_modules=["0"])
    )
    model.base_model.gate = gate = nn.Parameter(torch.full((1, WIDTH), 0.9))
    paths = tmp_path / "federation.toml", tmp_path / "model"
    write_initial_model(model, paths[1], paths[0])
    with LocalCluster(*paths, tmp_path, replica_count=1, worker_count=1) as cluster:
        loop = join_federation(model, cluster.enroll_site("site"), timeout=TIMEOUT)
        with contextlib.closing(loop):
            training_round = next(loop)
            (-gate.sum()).backward()
            torch.optim.SGD([gate], lr=1).step()
            gate.data.clamp_(0, 1)

            training_round.submit(COUNTS)

            assert training_round.declared_counts


def test_base_that_was_cast_to_both_16_bit_dtypes_is_unchanged():
    base = 0.02 * torch.randn(50_000)

    assert is_rounding_of(base.bfloat16().half().numpy(), base.numpy())
    assert is_rounding_of(base.half().bfloat16().float().numpy(), base.numpy())


def test_draft_lists_the_base_but_no_inactive_adapter(tmp_path):
    model = nn.ModuleDict({"text": build_model(), "other": nn.Linear(2, 2).requires_grad_(False)})
    model["text"].add_adapter("second", peft.LoraConfig(r=2, target_modules=["0"]))

    write_initial_model(model, tmp_path / "model", tmp_path / "config")

    patterns = parse_config((tmp_path / "config").read_text()).model.constants
    assert {pattern.removeprefix("text.base_model.model.") for pattern in patterns} == {
        "scale",
        "layers.*.base_layer.weight",
        "layers.*.base_layer.bias",
        "head.original_module.weight",
        "head.original_module.bias",
    }


@each_loop
def test_equal_base_is_read_only_at_the_start_and_the_end(cluster, site, run_loop, monkeypatch):
    model, compute, tensors = build_model(), constants._compute_checksums, []
    monkeypatch.setattr(constants, "_compute_checksums", lambda x: tensors.extend(x) or compute(x))

    run_loop(cluster, site, model)

    assert sum(tensor.is_set_to(get_base_weight(model)) for tensor in tensors) == 2
    assert not (site / "constants").exists()
    assert has_trained_adapter(site)


@each_loop
@pytest.mark.parametrize("dtype", [None, torch.bfloat16], ids=str)
def test_other_base_is_replaced(cluster, site, run_loop, dtype):
    run_loop(cluster, site, model := build_model(seed=1).to(dtype=dtype))

    assert_has_initial_base(model)
    assert has_trained_adapter(site)


@each_loop
@pytest.mark.parametrize("edit", ["merge", "bfloat16 merge", "training", "one element"])
def test_changed_base_is_an_error(cluster, site, run_loop, edit):
    model = build_model().to(dtype=torch.bfloat16 if "bfloat16" in edit else None)
    get_base_weight(model).requires_grad_(edit == "training")

    def edit_model():
        if "merge" in edit:
            model.merge_adapter()
        elif edit == "one element":
            get_base_weight(model).data[1, 1] += 0.01

    with pytest.raises(ChangedConstantError, match=r"base_layer.weight.*share the base"):
        run_loop(cluster, site, model, edit_model)


@pytest.mark.parametrize("dtype", [None, torch.bfloat16], ids=str)
def test_rounding_of_an_undone_merge_is_restored(cluster, site, dtype, caplog):
    model = build_model().to(dtype=dtype)

    run_rounds(cluster, site, model, lambda: (model.merge_adapter(), model.unmerge_adapter()))

    assert "within the rounding error" in caplog.text
    assert_has_initial_base(model)


def test_merge_after_submit_is_an_error(cluster, site):
    loop = join_federation(model := build_model(), site, timeout=TIMEOUT)
    training_round = next(loop)
    train_step(model)
    training_round.submit(COUNTS)
    model.merge_adapter()
    cluster.close_round()

    with pytest.raises(ChangedConstantError):
        next(loop)


@pytest.mark.parametrize("is_permanent", [False, True])
def test_exit_with_a_merged_adapter(cluster, site, is_permanent, caplog):
    model = build_model()
    with (
        contextlib.suppress(SystemExit),
        join_continuously(model, site, COUNTS, timeout=TIMEOUT) as continuous_site,
    ):
        train_step(model)
        if is_permanent:
            model.merge_adapter()
        continuous_site.finish_step(example_count=8)
        continuous_site.copy_progress()
        if not is_permanent:
            model.merge_adapter()
        raise SystemExit
    cluster.close_round()

    assert ("share the base" in caplog.text) == is_permanent
    assert has_trained_adapter(site) != is_permanent


@pytest.mark.parametrize("exit_point", ["break", "break after submit", "exit", "exit after a copy"])
def test_sparse_edit_is_reported_at_an_early_exit(site, exit_point, caplog):
    model = build_model()
    if "break" in exit_point:
        for training_round in join_federation(model, site, timeout=TIMEOUT):
            get_base_weight(model).data[1, 1] += 0.01
            if "submit" in exit_point:
                training_round.submit(COUNTS)
            break
    else:
        with (
            contextlib.suppress(SystemExit),
            join_continuously(model, site, COUNTS, timeout=TIMEOUT) as continuous_site,
        ):
            get_base_weight(model).data[1, 1] += 0.01
            continuous_site.finish_step(example_count=8)
            if "copy" in exit_point:
                continuous_site.copy_progress()
            raise SystemExit

    (message,) = (x.message for x in caplog.records if x.levelname == "ERROR")
    assert "layers.0.base_layer.weight" in message
    assert "share the base" in message


@each_loop
def test_changed_constant_of_an_extension_is_an_error(tmp_path, run_loop):
    model, paths = build_model(), (tmp_path / "federation.toml", tmp_path / "model.safetensors")
    write_initial_model(model, paths[1], paths[0])
    with LocalCluster(*paths, tmp_path, replica_count=1, worker_count=1) as cluster:
        model.image = peft.get_peft_model(Network(), peft.LoraConfig(target_modules=["0"]))
        paths[0].unlink()
        write_initial_model(model, paths[1], paths[0])
        cluster.operator.extend_model(*paths, TIMEOUT)
        weight, site = get_base_weight(model.image), cluster.enroll_site("site")

        with pytest.raises(ChangedConstantError, match=r"'image\.base_model"):
            run_loop(cluster, site, model, lambda: weight.data.mul_(2))


class MergingLinear(nn.Linear):
    """Like a layer of loralib, it has a merged weight in evaluation mode."""

    def train(self, mode=True):
        self.weight.data += 0.01 * (self.training - mode)
        return super().train(mode)


def test_layer_that_merges_in_evaluation_mode_is_no_error(cluster, site):
    model = build_model()
    model.base_model.model.layers[0].base_layer.__class__ = MergingLinear

    for training_round in join_federation(model.eval(), site, round_count=2, timeout=TIMEOUT):
        train_step(model.train())
        training_round.submit(COUNTS)
        model.eval()
        cluster.close_round()

    torch.testing.assert_close(get_base_weight(model.train()), get_base_weight(build_model()))


def test_differential_privacy(cluster, site):
    policy = "[differential_privacy]\nepsilon = 8\ndelta = 1e-5\nexample_counts.base_model = 10000"
    (site / "policy.toml").write_text(policy)
    assert run_blockfed("site", "budget", site, "--create").returncode == 0
    model = build_model(seed=1)
    optimizer = torch.optim.SGD([x for x in model.parameters() if x.requires_grad], lr=0.1)
    trainer = PrivateTrainer(
        model, optimizer, list(torch.randn(32, WIDTH)),
        lambda batch: model.head(model.layers(batch))[:, 0].square(), site,
        sample_rate=0.5, planned_step_count=4,
    )  # fmt: skip

    for training_round in join_federation(model, site, round_count=1, timeout=TIMEOUT):
        trainer.take_step()
        training_round.submit(COUNTS)
        cluster.close_round()

    assert_has_initial_base(model)
    assert has_trained_adapter(site)


@each_loop
def test_site_may_quantize_the_base(cluster, site, run_loop):
    def build_quantized_model(seed):
        model = build_model(seed)
        layer = model.base_model.model.head.original_module
        layer.weight = nn.Parameter(layer.weight.to(torch.float8_e4m3fn), requires_grad=False)
        return model

    run_loop(cluster, site, build_quantized_model(0))

    assert has_trained_adapter(site)
    with pytest.raises(ConfigurationError, match="more than a quantization error"):
        run_loop(cluster, site, build_quantized_model(1))


@each_loop
@pytest.mark.parametrize("edit", ["packed codes", "float8 in the schema"])
def test_merge_into_a_quantized_tensor_is_an_error(cluster, site, run_loop, edit):
    model = build_model()
    layer = model.base_model.model.head.original_module

    def quantize_weights(code=0, factor=1.0):
        """Like PEFT with bitsandbytes, it replaces the parameters."""
        values = (layer.weight.float() * factor).to(torch.float8_e4m3fn)
        layer.weight = nn.Parameter(values, requires_grad=False)
        layer.packed = nn.Parameter(torch.full((8, 1), 1 + code * 2.0**-23), False)
        layer.packed.quant_state = object()  # its codes may be stored in any dtype

    quantize_weights()
    run_loop(cluster, site, model, quantize_weights)
    arguments = (1, 1.0) if edit == "packed codes" else (0, 1.1)

    with pytest.raises(ChangedConstantError, match=r"original_module.*share the base"):
        run_loop(cluster, site, model, lambda: quantize_weights(*arguments))


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16], ids=str)
@pytest.mark.parametrize("width", [8, 1500])
def test_projection_separates_rounding_from_changes(dtype, width):
    torch.manual_seed(0)
    layer = nn.Linear(width, width, dtype=dtype).requires_grad_(False)
    (check := constants.ConstantCheck(layer, ["weight"])).record_load(())
    delta = 0.05 * layer.weight.std() * torch.randn_like(layer.weight)

    layer.weight.data += delta
    assert check.list_changes() == ["weight"]
    layer.weight.data -= delta
    assert (check.list_changes(), check.drifted_names) == ([], {"weight"})
    layer.weight.data[1, 1] += layer.weight.std()
    assert check.list_changes(["weight"]) == ["weight"]


def test_dry_run_checks_the_base(site):
    with Client(site) as client:
        client.fetch_version(timeout=TIMEOUT)
    model = build_model(seed=1)

    assert preview_update(model, site, lambda: train_step(model), COUNTS).tensors
    assert_has_initial_base(model)
    with pytest.raises(ChangedConstantError):
        preview_update(model, site, lambda: train_step(model) or model.merge_adapter(), COUNTS)


def test_hugging_face_callback(cluster, site, tmp_path):
    transformers = pytest.importorskip("transformers")
    from blockfed.torch.hugging_face import FederationCallback

    arguments = transformers.TrainingArguments(tmp_path, max_steps=2, save_strategy="no")
    transformers.Trainer(
        model := build_model(seed=1),
        arguments,
        train_dataset=[{"inputs": inputs} for inputs in torch.randn(16, WIDTH)],
        callbacks=[FederationCallback(site, COUNTS, timeout=TIMEOUT)],
    ).train()
    cluster.close_round()

    assert_has_initial_base(model)
    assert has_trained_adapter(site)


def test_lightning_callback(cluster, site):
    lightning = pytest.importorskip("lightning")
    from blockfed.torch.lightning import FederationCallback

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return self.base_model(batch)["loss"]

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=0.1)

    module, model = Module(), build_model(seed=1)
    module.base_model = model.base_model
    callback = FederationCallback(site, COUNTS, timeout=TIMEOUT)
    trainer = lightning.Trainer(
        max_steps=2, logger=False, enable_checkpointing=False, callbacks=[callback]
    )
    trainer.fit(module, torch.utils.data.DataLoader(torch.randn(16, WIDTH), batch_size=8))
    cluster.close_round()

    assert_has_initial_base(model)
    assert has_trained_adapter(site)


def run_rank(rank, directory, site, federation_directory):
    distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
    with join_continuously(model := build_model(seed=1 + rank), site, COUNTS, timeout=TIMEOUT):
        assert_has_initial_base(model)
    for is_sharded in (False, True):
        model, versions = build_model(seed=1 + rank), []
        if is_sharded:
            fully_shard(model, mesh=init_device_mesh("cpu", (2,)))
        with pytest.raises(ChangedConstantError):  # noqa: PT012
            for training_round in join_federation(model, site, round_count=3, timeout=TIMEOUT):
                assert_has_initial_base(model)
                versions.append(get_base_weight(model)._version)
                train_step(model)
                if len(versions) == 2 and rank == 1:
                    get_base_weight(model).data.mul_(1 + 2**-22)
                if len(versions) == 3 and rank == 1:
                    get_base_weight(model).data.mul_(2)
                training_round.submit(COUNTS)
                if rank == 0:
                    with Operator(federation_directory) as operator:
                        operator.close_round(TIMEOUT)
        assert versions[0] == versions[1]  # the second load did not write it
    distributed.destroy_process_group()


def test_every_rank_gets_the_base_once_and_the_error(cluster, site, tmp_path):
    torch.multiprocessing.spawn(run_rank, (tmp_path, site, cluster.federation_directory), nprocs=2)
