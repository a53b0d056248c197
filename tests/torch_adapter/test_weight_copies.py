"""A load survives the trainer's copies of the weights, or the check raises. No cluster runs."""

import contextlib
import copy
import pickle
from types import SimpleNamespace

import pytest
import torch
from prodigyopt import Prodigy
from torch import nn
from torch.testing import assert_close

from blockfed.client.version_cache import Version
from blockfed.errors import ConfigurationError
from blockfed.model.config import parse_config
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.torch import StaleWeightsError, register_load_hook
from blockfed.torch.module.binding import ModelBinding
from blockfed.torch.optim.optimizers import discover_optimizers
from blockfed.torch.stale_weights.revert_check import RevertCheck
from tests.torch_adapter.optimizers import (
    FlatMasterWeights,
    HiddenLookahead,
    Lookahead,
    ManualSGD,
    MasterWeights,
    create_schedule_free,
)

CONFIG = 'name = "copies"\nblocks = [{ name = "all", tensors = ["*"] }]'
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


class Site:
    """Loads versions as a session does. With `is_continuous`, it calls `finish_step`."""

    def __init__(self, is_continuous, model=None):
        layers = [nn.Linear(16, 16), nn.LayerNorm(16), nn.Linear(16, 16), nn.LayerNorm(16)]
        self.model = (model or nn.Sequential(*layers)).to(DEVICE)
        self.inputs, self.targets = torch.randn(2, 64, 16, device=DEVICE)
        state = self.model.state_dict()
        headers = {
            name: TensorHeader(dtype="F32", shape=tuple(state[name].shape)) for name in state
        }
        self.binding = ModelBinding(self.model, build_schema(parse_config(CONFIG), headers), [])
        self.check, self.is_continuous, self.version_number = RevertCheck(), is_continuous, 0

    def copy_state(self):
        return {name: value.float().clone() for name, value in self.model.state_dict().items()}

    def load_version(self, scale=1.0):
        """Load and return the module's values plus another site's change."""
        state = {name: x + scale * torch.randn_like(x) for name, x in self.copy_state().items()}
        return self.load_state(state)

    def load_state(self, state):
        if not self.version_number:
            discover_optimizers()
        self.version_number += 1
        arrays = {name: value.cpu().numpy() for name, value in state.items()}
        with self.check.record_load(
            self.binding, Version(self.version_number, "", {}, arrays, None)
        ):
            self.binding.load_version(arrays)
        return self.copy_state()

    def compute_loss(self):
        return (self.model(self.inputs.to(self.model[0].weight)) - self.targets).square().mean()

    def train(self, optimizer, step_count, compute_loss=None):
        for _ in range(step_count):
            self.model.zero_grad()
            (compute_loss or self.compute_loss)().backward()
            optimizer.step()
            if self.is_continuous:
                self.check.finish_step()

    def verify(self):
        self.check.verify(self.binding)


@pytest.fixture(params=[False, True], ids=["rounds", "continuous"])
def site(request):
    return Site(request.param)


class ThirdPartyAdam(torch.optim.Adam):
    def step(self):
        return super().step()


class AnchoredSGD(torch.optim.Optimizer):
    """Recomputes the weights from a state entry whose key no published optimizer has."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            state = self.state[parameter]
            state["sum"] = state.get("sum", 0) + parameter.grad
            anchor = state.setdefault("anchor", parameter.clone())
            parameter.copy_(anchor - self.defaults["lr"] * state["sum"])


@pytest.mark.parametrize(
    ("create_optimizer", "dtype"),
    [
        (MasterWeights, torch.bfloat16),
        (FlatMasterWeights, torch.bfloat16),
        (Lookahead, torch.float32),
        (create_schedule_free, torch.float32),
        (AnchoredSGD, torch.float32),
    ],
)
def test_optimizer_copies_follow_each_load(site, create_optimizer, dtype):
    optimizer = create_optimizer(site.model.to(dtype).parameters(), lr=1e-5)
    for _ in range(3):
        expected = site.load_version()
        site.train(optimizer, 7)
        site.verify()
        assert_close(site.copy_state(), expected, atol=1e-3, rtol=0)


def test_load_changes_no_moment_and_no_other_module(site):
    optimizer = ThirdPartyAdam(site.model.parameters(), weight_decay=0.1)
    site.train(optimizer, 5)
    personal_model = copy.deepcopy(site.model)
    personal_optimizer = torch.optim.SGD(personal_model.parameters())
    tensors = [list(optimizer.state.values()), personal_optimizer.param_groups[0]["params"]]
    expected = copy.deepcopy(tensors)

    site.load_version()

    assert_close(tensors, expected, atol=0, rtol=0)


def test_master_weights_that_were_matched_in_the_wrong_order_raise(site):
    optimizer = MasterWeights(reversed(list(site.model.parameters())), lr=1e-5)
    site.load_version()  # the two layer norms were equal
    site.train(optimizer, 2)

    with pytest.raises(StaleWeightsError, match="master weights that matched it by value"):
        site.verify()


@pytest.mark.parametrize("alpha", [0.5, 0.8])
def test_hidden_copy_raises(site, alpha):
    optimizer = HiddenLookahead(site.model.parameters(), lr=0.01, alpha=alpha)
    site.load_version(0.01)
    site.train(optimizer, 5)

    with pytest.raises(StaleWeightsError, match=r"'all' jumped .*register_load_hook") as raised:
        site.verify()
    assert str(pickle.loads(pickle.dumps(raised.value))) == str(raised.value)


def test_hook_shifts_a_hidden_copy_until_it_is_removed(site):
    optimizer = HiddenLookahead(site.model.parameters(), lr=1e-5)

    def shift_copy(name, change):
        optimizer.slow_weights[site.model.get_parameter(name)] += change

    with register_load_hook(site.model, shift_copy):
        expected = site.load_version()
    site.train(optimizer, 7)
    site.verify()
    assert_close(site.copy_state(), expected, atol=1e-3, rtol=0)

    site.load_version()
    site.train(optimizer, 7)
    with pytest.raises(StaleWeightsError):
        site.verify()


def test_copy_that_a_hook_also_shifts_moves_once(site):
    optimizer = create_schedule_free(site.model.parameters(), lr=1e-5)
    site.train(optimizer, 2)

    def shift_copy(name, change):
        optimizer.state[site.model.get_parameter(name)]["z"] += change

    with register_load_hook(site.model, shift_copy):
        expected = site.load_version()
    site.train(optimizer, 7)

    assert_close(site.copy_state(), expected, atol=1e-3, rtol=0)


@pytest.mark.parametrize("create_optimizer", [torch.optim.Adam, ManualSGD])
@pytest.mark.parametrize(("steps_before", "steps_after"), [(0, 9), (4, 0), (4, 9)])
@pytest.mark.parametrize("load_count", [1, 3, 21])
def test_restored_checkpoint_raises(site, create_optimizer, steps_before, steps_after, load_count):
    optimizer = create_optimizer(site.model.parameters(), lr=1e-3)
    site.load_version(0.02)
    site.train(optimizer, 5)
    checkpoint = site.copy_state()
    for _ in range(load_count):
        site.train(optimizer, 5)
        site.load_version(0.02)
    site.train(optimizer, steps_before)
    site.model.load_state_dict(checkpoint)
    site.train(optimizer, steps_after)

    with pytest.raises(StaleWeightsError, match="Restore a checkpoint before"):
        site.verify()


def test_checkpoint_that_is_submitted_without_training_raises(site):
    checkpoint = site.load_version()
    site.load_version()
    site.model.load_state_dict(checkpoint)

    with pytest.raises(StaleWeightsError, match="jumped 100%"):
        site.verify()


def test_checkpoint_of_an_earlier_process_raises(site):
    version = site.load_version()
    site.model.load_state_dict({name: value + 0.01 for name, value in version.items()})
    site.train(torch.optim.Adam(site.model.parameters()), 3)

    with pytest.raises(StaleWeightsError, match="overwritten before its first gradient"):
        site.verify()


def test_checkpoint_of_an_earlier_job_raises_after_training(site, tmp_path):
    optimizer, site.check = torch.optim.Adam(site.model.parameters()), RevertCheck(tmp_path)
    for index in range(40):
        site.load_version(0.02)
        site.train(optimizer, 2)
        if index == 13:
            checkpoint = site.copy_state()
    assert len(list((tmp_path / "samples").iterdir())) < 20
    (tmp_path / "samples" / "38").write_bytes(b"partial")
    site.check = RevertCheck(tmp_path)
    site.load_version(0.02)
    site.train(optimizer, 5)
    site.verify()
    site.model.load_state_dict(checkpoint)

    with pytest.raises(StaleWeightsError, match="jumped"):
        site.verify()


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("rate", [0.02, 0.1])
def test_gradual_pull_raises_only_toward_a_stale_average(site, rate, is_restarted):
    optimizer, average = torch.optim.Adam(site.model.parameters()), site.load_version(0.02)

    def train_and_verify():
        for _ in range(20):
            site.train(optimizer, 1)
            for name, value in site.model.state_dict().items():
                value.lerp_(average[name].lerp_(value, 0.01), rate)
        site.verify()

    train_and_verify()
    version = site.load_version(0.02)
    if is_restarted:
        average = version
        train_and_verify()
    else:
        with pytest.raises(StaleWeightsError, match="between optimizer steps"):
            train_and_verify()


def test_checkpoint_of_the_same_round_and_a_temporary_swap_pass(site):
    optimizer, old_state = torch.optim.Adam(site.model.parameters()), site.copy_state()
    site.load_version(0.02)
    site.train(optimizer, 5)
    checkpoint = site.copy_state()
    site.train(optimizer, 20)
    site.model.load_state_dict(old_state)
    site.compute_loss().backward()
    site.model.load_state_dict(checkpoint)

    site.verify()


@pytest.mark.parametrize(
    ("create_optimizer", "learning_rate"),
    [
        (torch.optim.SGD, 1.0),
        (torch.optim.Adam, 0.1),
        (ManualSGD, 0.05),
        (ManualSGD, 0.9),
        (MasterWeights, 0.5),
        (Lookahead, 0.5),
        (create_schedule_free, 0.5),
    ],
)
def test_training_back_to_the_local_optimum_passes(site, create_optimizer, learning_rate):
    optimizer, optimum = create_optimizer(site.model.parameters(), learning_rate), site.copy_state()

    def compute_loss():
        return (
            sum((x - optimum[name]).square().sum() for name, x in site.model.named_parameters()) / 2
        )

    for _ in range(3):
        site.load_version()
        site.train(optimizer, 100, compute_loss)
        assert_close(site.copy_state(), optimum, atol=0.2, rtol=0)
        site.verify()


def test_one_large_gradient_toward_earlier_values_passes(site):
    optimizer = ManualSGD(site.model.parameters(), lr=0.4)
    optimum = {name: x + 0.2 * torch.randn_like(x) for name, x in site.copy_state().items()}

    def compute_loss():
        return sum((x - optimum[name]).square().sum() for name, x in site.model.named_parameters())

    site.load_version()
    site.train(optimizer, 1, compute_loss)
    optimizer.lr = 1e-3
    site.train(optimizer, 5)

    site.verify()


def test_schedule_free_may_load_in_evaluation_mode(site):
    optimizer = create_schedule_free(site.model.parameters(), lr=0.5)
    site.train(optimizer, 20)
    for _ in range(2):
        optimizer.eval()
        site.verify()
        site.load_version(0.01)
        optimizer.train()  # rewrites every parameter before the first gradient
        site.train(optimizer, 20)
    site.verify()


@pytest.mark.parametrize("name", ["0.weight", "2.weight"])
@pytest.mark.parametrize(("steps_before", "steps_after"), [(0, 3), (4, 0), (4, 3)])
@pytest.mark.parametrize("is_frozen", [False, True])
def test_checkpoint_of_one_tensor_raises(site, name, steps_before, steps_after, is_frozen):
    optimizer = torch.optim.Adam(site.model.parameters(), lr=1e-3)
    site.model.get_parameter(name).requires_grad_(not is_frozen)
    site.load_version(0.02)
    site.train(optimizer, 4)
    checkpoint = site.copy_state()  # of no load, and not of the round's end
    site.train(optimizer, 1)
    site.load_version(0.02)
    site.train(optimizer, steps_before)
    site.model.load_state_dict({name: checkpoint[name]}, strict=False)
    site.train(optimizer, steps_after)

    with pytest.raises(StaleWeightsError, match="before a load"):
        site.verify()


@pytest.mark.parametrize("memory_format", [torch.contiguous_format, torch.channels_last])
def test_each_tensor_of_a_large_block_is_checked_across_jobs(tmp_path, memory_format):
    site = Site(False, nn.Sequential(*(nn.Conv2d(4, 4, 3) for _ in range(12))))
    site.model.to(memory_format=memory_format)
    optimizer = torch.optim.SGD(site.model.parameters(), lr=1e-4)

    def compute_loss():
        return sum(parameter.sum() for parameter in site.model.parameters())

    for name in (f"{index}.weight" for index in range(12)):
        site.check = RevertCheck(tmp_path)
        checkpoint = site.load_version(0.02)
        site.verify()
        version = site.load_state({key: 2 * x for key, x in checkpoint.items()})
        site.check = RevertCheck(tmp_path)
        site.load_state(version)
        site.train(optimizer, 2, compute_loss)
        site.verify()
        site.model.load_state_dict({name: checkpoint[name]}, strict=False)
        with pytest.raises(StaleWeightsError, match=name):
            site.verify()


def create_large_block(width=16):
    """Return a site and its training step. Only the check of single tensors reads `23.weight`."""
    site = Site(False, nn.Sequential(*(nn.Linear(width, 16, bias=False) for _ in range(24))))
    optimizer = torch.optim.SGD(site.model.parameters(), lr=0.01)
    inputs = site.inputs.repeat(1, 3)[:, :width]

    def compute_loss():
        return sum((layer(inputs) - site.targets).square().mean() for layer in site.model)

    return site, lambda: site.train(optimizer, 1, compute_loss)


def train_under_constraint(project_weight, step_count, server_learning_rate, width=16, patterns=()):
    site, run_step = create_large_block(width)
    site.check.exclude_tensors(site.binding, patterns)
    weight, version = site.model[23].weight, site.copy_state()
    # A multiple of the module's values would make a scaling equal to a checkpoint of them.
    version["23.weight"] = version["23.weight"].flip(0) * (0.5 if server_learning_rate < 1 else 2.5)
    for _ in range(4):
        site.load_state(version)
        for _ in range(step_count):
            weight.data.copy_(project_weight(weight.data))
            run_step()
        site.verify()
        state = site.copy_state()
        version = {name: x.lerp(state[name], server_learning_rate) for name, x in version.items()}


@pytest.mark.parametrize("dim", [0, 1])
@pytest.mark.parametrize("step_count", [1, 5])
@pytest.mark.parametrize("server_learning_rate", [0.7, 1.3])
@pytest.mark.parametrize("width", [6, 16, 40])
def test_normalization_before_each_step_is_not_stale(dim, step_count, server_learning_rate, width):
    train_under_constraint(
        lambda weight: nn.functional.normalize(weight, dim=dim),
        step_count,
        server_learning_rate,
        width,
    )


CONSTRAINTS = {
    "normalize_rows": lambda weight: nn.functional.normalize(weight, dim=1),
    "normalize_columns": lambda weight: nn.functional.normalize(weight, dim=0),
    "center_rows": lambda weight: weight - weight.mean(1, keepdim=True),
    "center_columns": lambda weight: weight - weight.mean(0, keepdim=True),
}


def train_beside_unconstrained_peer(constraint, step_count):
    """Return a function that trains one more round, from the last round's checkpoint."""

    def train_round(checkpoint=None):
        site.load_state(version)
        if checkpoint is not None:
            weight.data.copy_(checkpoint)
        for _ in range(step_count):
            weight.data.copy_(CONSTRAINTS[constraint](weight.data))
            site.train(optimizer, 1)
        site.verify()

    site = Site(False, nn.Sequential(nn.Linear(16, 16)))
    optimizer = torch.optim.SGD(site.model.parameters(), lr=0.05)
    weight, version = site.model[0].weight, site.copy_state()
    for _ in range(4):
        train_round()
        state = site.copy_state()
        version = {k: (state[k] + x + 0.02 * torch.randn_like(x)) / 2 for k, x in version.items()}
    return lambda: train_round(state["0.weight"])


@pytest.mark.parametrize("constraint", CONSTRAINTS)
@pytest.mark.parametrize("step_count", [1, 2, 10])
def test_constraint_that_a_peer_ignores_is_not_stale_but_a_checkpoint_is(constraint, step_count):
    train_from_checkpoint = train_beside_unconstrained_peer(constraint, step_count)

    with pytest.raises(StaleWeightsError):
        train_from_checkpoint()


@pytest.mark.parametrize("constraint", CONSTRAINTS)
def test_constrained_checkpoint_that_the_program_reverts_is_not_stale(constraint):
    site = Site(False, nn.Sequential(nn.Linear(16, 16)))
    optimizer = torch.optim.SGD(site.model.parameters(), lr=0.05)
    site.load_version(0.02)
    site.train(optimizer, 1)
    checkpoint = site.copy_state()["0.weight"]
    version = site.load_version(0.02)["0.weight"]
    for values in (CONSTRAINTS[constraint](checkpoint), version):
        site.model[0].weight.data.copy_(values)
        site.train(optimizer, 1)

    site.verify()


def test_checkpoint_of_the_round_is_not_stale_in_rows_that_only_decay():
    """Rounding keeps those rows from being an exact scaling of values many steps away."""
    torch.manual_seed(0)
    site = Site(False, nn.Sequential(nn.Linear(16, 16)))
    optimizer, weight = torch.optim.AdamW(site.model.parameters()), site.model[0].weight

    def compute_loss():
        return weight[0].sum()

    site.load_version()
    site.train(optimizer, 200, compute_loss)
    version = site.copy_state()  # other sites take fewer steps
    site.train(optimizer, 200, compute_loss)
    site.verify()
    site.load_state(version | {"0.bias": version["0.bias"] + 1})
    site.train(optimizer, 203, compute_loss)  # near the first round's result
    checkpoint = weight.detach().clone()
    site.train(optimizer, 400, compute_loss)
    weight.data.copy_(checkpoint)

    site.verify()


@pytest.mark.parametrize(("row_count", "restores_checkpoint"), [(16, True), (1, False)])
def test_normalization_beside_a_checkpoint_or_unused_rows_must_be_unchecked(
    row_count, restores_checkpoint
):
    train_with_normalization(row_count, restores_checkpoint, ["*.weight"])

    with pytest.raises(StaleWeightsError, match="unchecked_tensors"):
        train_with_normalization(row_count, restores_checkpoint, [])


@pytest.mark.xfail(raises=StaleWeightsError, strict=True, reason="the constraint is not recognized")
@pytest.mark.parametrize(("row_count", "restores_checkpoint"), [(16, True), (1, False)])
def test_normalization_beside_a_checkpoint_or_unused_rows_is_not_stale(
    row_count, restores_checkpoint
):
    train_with_normalization(row_count, restores_checkpoint, [])


def train_with_normalization(row_count, restores_checkpoint, patterns):
    torch.manual_seed(0)
    site = Site(False, nn.Sequential(nn.Linear(16, 16)))
    site.check.exclude_tensors(site.binding, patterns)
    optimizer = torch.optim.AdamW(site.model.parameters())
    weight, version = site.model[0].weight, site.copy_state()
    for _ in range(3):
        site.load_state(version)
        checkpoints = []
        for _ in range(4):
            site.train(optimizer, 1, lambda: site.model(site.inputs)[:, :row_count].square().mean())
            weight.data.copy_(CONSTRAINTS["normalize_rows"](weight.data))
            checkpoints.append(weight.detach().clone())
        if restores_checkpoint:
            weight.data.copy_(checkpoints[1])
        site.verify()
        version = {name: (x + version[name]) / 2 for name, x in site.copy_state().items()}


def compute_polar_factor(weight):
    left, _, right = torch.linalg.svd(weight, full_matrices=False)
    return left @ right


def compute_qr_factor(weight):
    if len(weight) < weight.shape[1]:
        return compute_qr_factor(weight.T).T
    factor, triangle = torch.linalg.qr(weight)
    return factor * triangle.diagonal().sign()


@pytest.mark.parametrize("compute_factor", [compute_polar_factor, compute_qr_factor])
@pytest.mark.parametrize(("step_count", "width"), [(1, 16), (5, 16), (5, 6), (5, 40), (40, 16)])
def test_orthogonalization_before_each_step_is_not_stale(compute_factor, step_count, width):
    train_under_constraint(compute_factor, step_count, 0.7, width)


@pytest.mark.parametrize("compute_factor", [compute_polar_factor, compute_qr_factor])
@pytest.mark.parametrize("period", [1, 3])
@pytest.mark.parametrize("checkpoint_share", [1, 0.7])
def test_orthogonalization_is_not_stale_but_an_orthogonal_checkpoint_is(
    compute_factor, period, checkpoint_share
):
    torch.manual_seed(0)
    site = Site(False, nn.Sequential(nn.Linear(16, 16)))
    optimizer, weight = torch.optim.AdamW(site.model.parameters(), lr=1e-4), site.model[0].weight

    def train_round(checkpoint=None):
        site.load_version(0.02)
        if checkpoint is not None:
            weight.data.copy_(compute_factor(weight.data.lerp(checkpoint, checkpoint_share)))
        for _ in range(3):
            site.train(optimizer, period)
            weight.data.copy_(compute_factor(weight.data))
        site.verify()

    for _ in range(4):
        train_round()
    with pytest.raises(StaleWeightsError):
        train_round(weight.detach().clone())


def test_symmetrization_before_each_step_must_be_unchecked():
    def symmetrize_weight(weight):
        return (weight + weight.T) / 2

    train_under_constraint(symmetrize_weight, 5, 0.7, patterns=["23.weight"])

    with pytest.raises(StaleWeightsError, match=r"23\.weight.*unchecked_tensors"):
        train_under_constraint(symmetrize_weight, 5, 0.7)


def merge_beside_unmerged_peer(is_factored=False, restores_checkpoint=False):
    """The second round's merge returns the base almost to its values after the first round."""
    torch.manual_seed(0)
    site = Site(False, nn.Sequential(*(nn.Linear(16, 16, bias=False) for _ in range(3))))
    base, adapter, factor = (layer.weight for layer in site.model)
    base.requires_grad_(False)
    optimizer, version = torch.optim.AdamW([adapter], lr=1e-4), site.copy_state()

    def compute_change():
        return adapter @ factor if is_factored else adapter

    def compute_loss():
        return (site.inputs @ (base + compute_change()) - site.targets).square().mean()

    state = None
    for _ in range(2):
        site.load_state(version)
        site.train(optimizer, 3, compute_loss)
        is_restored = state and restores_checkpoint
        base.data.copy_(state["0.weight"] if is_restored else base + compute_change())
        adapter.data.zero_()
        site.train(optimizer, 3, compute_loss)
        site.verify()
        state = site.copy_state()
        version = {name: (x + state[name]) / 2 for name, x in version.items()}


def test_merge_in_each_round_is_not_stale_but_its_checkpoint_is():
    merge_beside_unmerged_peer()

    with pytest.raises(StaleWeightsError, match=r"0\.weight"):
        merge_beside_unmerged_peer(restores_checkpoint=True)


@pytest.mark.xfail(strict=True, raises=StaleWeightsError, reason="samples do not show the product")
def test_merge_of_a_large_factored_adapter_in_each_round_is_not_stale():
    merge_beside_unmerged_peer(is_factored=True)


def test_checkpoint_beside_an_unchecked_tensor_is_stale():
    site, run_step = create_large_block()
    site.check.exclude_tensors(site.binding, "23.weight")
    checkpoint = site.load_version(0.02)
    run_step()
    site.load_version(0.02)
    site.model.load_state_dict(checkpoint)
    run_step()

    with pytest.raises(StaleWeightsError):
        site.verify()


@pytest.mark.parametrize(
    ("restore_steps", "noise"),
    [(range(6), 0), ([2], 0), ([0], 0), ([2], 1e-4), ([0], 1e-4)],
)
def test_checkpoint_of_a_tensor_with_repeated_edits_raises(restore_steps, noise):
    site, run_step = create_large_block()
    weight = site.model[23].weight
    checkpoint = site.load_version(0.02)["23.weight"] + 1e-3 * torch.randn_like(weight)
    run_step()
    site.load_version(0.02)
    for index in range(6):
        edited = 0.999 * weight.data + noise * torch.randn_like(weight)
        weight.data.copy_(checkpoint if index in restore_steps else edited)
        run_step()

    with pytest.raises(StaleWeightsError, match=r"23\.weight"):
        site.verify()


@pytest.mark.parametrize("is_stale", [False, True])
def test_only_a_fresh_copy_may_train_back_to_the_local_optimum(is_stale):
    site = Site(is_continuous=False)
    optimum, trained_model = site.copy_state(), copy.deepcopy(site.model)
    site.load_version()
    trained_model = trained_model if is_stale else copy.deepcopy(site.model)
    optimizer = torch.optim.SGD(trained_model.parameters(), lr=0.25)
    for _ in range(30):
        optimizer.zero_grad()
        sum((x - optimum[n]).square().sum() for n, x in trained_model.named_parameters()).backward()
        optimizer.step()
    site.model.load_state_dict(trained_model.state_dict())

    with pytest.raises(StaleWeightsError) if is_stale else contextlib.nullcontext():
        site.verify()


@pytest.mark.parametrize(("slice_p", "has_group_key"), [(1, True), (3, True), (11, False)])
def test_prodigy_keeps_its_distance_from_the_initial_weights(slice_p, has_group_key):
    site = Site(is_continuous=False)  # its layer norms have zero biases
    optimizer = Prodigy(site.model.parameters(), slice_p=slice_p)
    site.train(optimizer, 5)
    if not has_group_key:  # as in prodigy-plus-schedule-free
        del optimizer.param_groups[0]["slice_p"]
        optimizer.get_sliced_tensor = lambda tensor: tensor.ravel()[::slice_p]

    def measure_distances():
        return [x.flatten()[::slice_p] - state["p0"] for x, state in optimizer.state.items()]

    expected = measure_distances()
    for _ in range(2):
        site.load_version()
        assert_close(measure_distances(), expected)
    optimizer.param_groups[0]["slice_p"] = slice_p
    site.train(optimizer, 1)


def test_zero_tensor_is_no_flat_master_of_a_smaller_zero_bias():
    site = Site(is_continuous=False)
    other_parameter = nn.Parameter(torch.zeros(40, device=DEVICE))
    optimizer = torch.optim.SGD([other_parameter])

    site.load_version()

    assert not optimizer.param_groups[0]["params"][0].any()


@pytest.mark.parametrize("is_round_robin", [False, True])
def test_partition_in_another_order_is_refused_before_a_load(is_round_robin):
    """The attributes are those of DeepSpeed ZeRO, on a rank that has the whole partition."""
    site = Site(is_continuous=False)
    parameters = list(site.model.parameters())
    flat_order = parameters[::2] + parameters[1::2] if is_round_robin else parameters
    flat_buffer = nn.utils.parameters_to_vector(flat_order).detach()
    nn.utils.vector_to_parameters(flat_buffer, flat_order)
    partition = flat_buffer.clone()
    for parameter, fragment in zip(
        parameters, partition.split([x.numel() for x in parameters]), strict=True
    ):
        parameter._hp_mapping = SimpleNamespace(
            lp_fragment_address=SimpleNamespace(start=0), hp_fragment=fragment, optim_fragment=None
        )
    initial = flat_buffer.clone()

    refusal = pytest.raises(ConfigurationError, match="round_robin_gradients")
    with refusal if is_round_robin else contextlib.nullcontext():
        site.load_version()

    assert torch.equal(partition, flat_buffer)
    assert torch.equal(flat_buffer, initial) == is_round_robin
