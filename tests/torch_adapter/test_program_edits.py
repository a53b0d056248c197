"""A program's own edits and copies neither lose nor repeat its training."""

import contextlib
import copy

import pytest
import torch
from torch import nn

from blockfed import Client
from blockfed.errors import ConfigurationError
from blockfed.testing import LocalCluster
from blockfed.torch import (
    StaleWeightsError,
    join_federation,
    write_initial_model,
)
from tests.torch_adapter.step_model import TIMEOUT

CONFIG = """
name = "edits"
rounds = {{ min_contributors = {contributor_count}, max_norm_ratio = inf }}
cluster = {{ batch_delay_seconds = 0.05 }}
blocks = [{blocks}]
"""
ONE_BLOCK = '{ name = "trunk", tensors = ["*"], modalities = ["report"] }'
TWO_BLOCKS = """
    { name = "trunk", tensors = ["base"], modalities = ["report"] },
    { name = "adapter", tensors = ["adapter"], modalities = ["report"] },
"""
COUNTS = {"report": 100}
STEP_SIZE = 0.001


def create_model(**shapes):
    torch.manual_seed(0)
    return nn.ParameterDict({name: 0.1 * torch.randn(shape) for name, shape in shapes.items()})


def create_adapter_model(is_adapter_zero=False, base_row_count=16, adapter_row_count=16):
    model = create_model(base=(base_row_count, 16), adapter=(adapter_row_count, 16))
    model.base.requires_grad_(False)
    model.adapter.data *= not is_adapter_zero
    return model


def take_steps(parameter, step_count, optimizer=None):
    """Each step adds `STEP_SIZE` to the mean."""
    optimizer = optimizer or torch.optim.SGD([parameter], lr=STEP_SIZE)
    for _ in range(step_count):
        parameter.grad = (
            -torch.linspace(0.5, 1.5, parameter.numel()).view_as(parameter).to(parameter)
        )
        optimizer.step()


@torch.no_grad()
def merge_adapter(model, is_permanent=True):
    model.base += model.adapter
    if is_permanent:
        model.adapter.zero_()


@contextlib.contextmanager
def enter_round(model, site_directory):
    with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
        yield next(loop)


def expect_error_unless(is_resumed):
    """Without `resume_progress`, the program must get an error that names that call."""
    error = pytest.raises(ConfigurationError, match="resume_progress")
    return contextlib.nullcontext() if is_resumed else error


class EditFederation(contextlib.ExitStack):
    def __init__(self, directory, model, contributor_count=1, blocks=ONE_BLOCK):
        super().__init__()
        paths = directory / "federation.toml", directory / "model.safetensors"
        paths[0].write_text(CONFIG.format(contributor_count=contributor_count, blocks=blocks))
        write_initial_model(model, paths[1], paths[0])
        cluster = LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1)
        self.cluster = self.enter_context(cluster)
        self.site_directory = cluster.enroll_site("site", ["report"])
        self._peer = self.enter_context(Client(cluster.enroll_site("peer", ["report"])))
        self._initial_state = copy.deepcopy(model.state_dict())

    def submit_peer_update(self):
        """Add the second contributor, which halves the site's delta."""
        version = self._peer.fetch_version(timeout=TIMEOUT)
        for values in version.tensors.values():
            values[-1] += 1e-6
        blocks = self._peer.get_schema(TIMEOUT).blocks
        counts = {block.name: 100 for block in blocks if not block.private}
        self._peer.submit_update(version, version.tensors, counts, timeout=TIMEOUT)

    def commit_steps(self):
        """Close the round, and return each tensor's change since version 0, in steps."""
        number = self.cluster.close_round(TIMEOUT)
        tensors = self._peer.fetch_version(number, timeout=TIMEOUT).tensors
        return {
            k: (torch.tensor(x) - self._initial_state[k]) / STEP_SIZE for k, x in tensors.items()
        }


@pytest.mark.parametrize(
    ("is_adapter_zero", "blocks"),
    [(True, ONE_BLOCK), (False, ONE_BLOCK), (True, TWO_BLOCKS)],
    ids=["zero", "two-merges", "two-blocks"],
)
@pytest.mark.parametrize("is_resumed", [True, False])
def test_held_adapter_counts_once_after_a_merge(tmp_path, is_adapter_zero, blocks, is_resumed):
    with (
        EditFederation(tmp_path, create_adapter_model(is_adapter_zero), 2, blocks) as federation,
        expect_error_unless(is_resumed),
    ):
        for is_held in (True, False):
            model = create_adapter_model()
            nn.init.normal_(model.adapter)  # unlike every version
            with enter_round(model, federation.site_directory) as training_round:
                if is_resumed:
                    training_round.resume_progress()
                if not (is_held or is_adapter_zero):
                    merge_adapter(model)
                take_steps(model.adapter, 3)
                if not is_held:
                    merge_adapter(model)
                take_steps(model.adapter, 1)
                training_round.submit(COUNTS | {"trunk": 100})
            if not is_held:
                federation.submit_peer_update()
            steps = federation.commit_steps()

        assert 2 * (steps["base"] + steps["adapter"]).mean() == pytest.approx(8, abs=0.05)


def test_held_adapter_returns_after_a_reload_beside_its_frozen_base(tmp_path):
    with EditFederation(tmp_path, model := create_adapter_model(True), 2) as federation:
        for is_held in (True, False):
            with enter_round(model, federation.site_directory) as training_round:
                state = copy.deepcopy(model.state_dict())
                take_steps(model.adapter, 3)
                model.load_state_dict(state)
                take_steps(model.adapter, 4)
                training_round.submit(COUNTS)
            if not is_held:
                federation.submit_peer_update()
            steps = federation.commit_steps()

    assert 2 * steps["adapter"].mean() == pytest.approx(8, abs=0.05)


def create_layers_model():
    model = create_model(encoder=(16, 16), head=(16, 16), bias=(16,))
    model.bias.data.zero_()
    return model


def run_two_rounds(
    tmp_path, model, train_round, blocks=ONE_BLOCK, dtype=torch.float32, is_resumed=False
):
    """Return the site's steps by tensor. The first round is held."""
    with EditFederation(tmp_path, model, 2, blocks) as federation:
        for is_held in (True, False):
            with enter_round(model.to(dtype), federation.site_directory) as training_round:
                if is_resumed:
                    training_round.resume_progress()
                train_round(is_held)
                training_round.submit(COUNTS)
            if not is_held:
                federation.submit_peer_update()
            steps = federation.commit_steps()
    return {name: round(2 * float(values.mean()), 1) for name, values in steps.items()}


def train_after_trial_steps(model, take_step):
    state = copy.deepcopy(model.state_dict())
    for step_index in range(3 + 4):
        if step_index == 3:
            model.load_state_dict(state)
        take_step()


def take_module_steps(model, optimizers, step_count):
    for _ in range(step_count):
        for parameter in model.parameters():
            parameter.grad = -torch.ones_like(parameter)
        for optimizer in optimizers:
            optimizer.step()


@pytest.mark.parametrize(("optimizer_count", "later_step_count"), [(1, 4), (3, 4), (1, 0)])
@pytest.mark.parametrize("is_resumed", [True, False])
def test_reloaded_head_keeps_its_held_progress(
    tmp_path, is_resumed, optimizer_count, later_step_count
):
    def train_round(is_held):
        state = {name: model[name].detach().clone() for name in ("head", "bias")}
        take_module_steps(model, optimizers, 4)
        if not is_held:
            for name, values in state.items():
                model[name].data.copy_(values)
            take_module_steps(model, optimizers, later_step_count)

    parameters = list((model := create_layers_model()).parameters())
    groups = [parameters[index::optimizer_count] for index in range(optimizer_count)]
    optimizers = [torch.optim.SGD(group, lr=STEP_SIZE) for group in groups]

    with expect_error_unless(is_resumed):
        steps = run_two_rounds(tmp_path, model, train_round, is_resumed=is_resumed)

        head_steps = 4 + later_step_count
        assert steps == {"encoder": 4 + head_steps, "head": head_steps, "bias": head_steps}


@pytest.mark.parametrize("is_resumed", [True, False])
def test_reloaded_head_keeps_its_held_progress_beside_an_edit(tmp_path, is_resumed):
    def train_round(is_held):
        head = model.head.detach().clone()
        take_module_steps(model, optimizers, 4)
        if not is_held:
            model.head.data.copy_(head)
            model.encoder.data.clamp_(max=0.1)
            take_module_steps(model, optimizers, 4)

    model = create_layers_model()
    optimizers = [torch.optim.SGD(model.parameters(), lr=STEP_SIZE)]

    with expect_error_unless(is_resumed):
        assert run_two_rounds(tmp_path, model, train_round, is_resumed=is_resumed)["head"] == 8


def test_reset_of_some_rows_after_each_step_is_no_reload(tmp_path):
    def train_round(_is_held):
        start = model.table.detach().clone()
        for _ in range(4):
            take_module_steps(model, optimizers, 1)
            model.table.data[4:], model.table.data[:, 8] = start[4:], start[:, 8]

    optimizers = [torch.optim.SGD((model := create_model(table=(16, 16))).parameters(), STEP_SIZE)]

    assert run_two_rounds(tmp_path, model, train_round) == {"table": round(8 * 4 * 15 / 256, 1)}


@pytest.mark.parametrize("is_adapter_zero", [False, True])
@pytest.mark.parametrize("is_resumed", [True, False])
def test_adapter_of_a_trained_base_counts_once(tmp_path, is_resumed, is_adapter_zero):
    """After the merge, the adapter returns to its start twice."""

    def train_round(is_held):
        start = model.adapter.detach().clone()
        take_module_steps(model, optimizers, 4)
        if not is_held:
            model.base.data += model.adapter.data - start
            for _ in range(2):
                model.adapter.data.copy_(start)
                take_module_steps(model, optimizers, 1)

    model = create_adapter_model(is_adapter_zero).requires_grad_()
    optimizers = [torch.optim.SGD(model.parameters(), lr=STEP_SIZE)]

    with expect_error_unless(is_resumed):
        steps = run_two_rounds(tmp_path, model, train_round, is_resumed=is_resumed)
        assert steps == {"base": 10 + 4, "adapter": 4 + 1}


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("blocks", [ONE_BLOCK, TWO_BLOCKS], ids=["one-block", "two-blocks"])
def test_held_adapter_returns_after_a_validation_and_a_reload(tmp_path, blocks, dtype):
    model = create_adapter_model()
    model.base.data[0] /= 1000  # its rounding errors are large for these elements
    model.adapter.data /= 20

    def train_round(_):
        merge_adapter(model, is_permanent=False)
        model.base.data -= model.adapter.data  # leaves rounding errors
        train_after_trial_steps(model, lambda: take_steps(model.adapter, 1))

    assert run_two_rounds(tmp_path, model, train_round, blocks, dtype)["adapter"] == 8


def test_held_student_returns_after_a_reload_beside_a_momentum_encoder(tmp_path):
    def take_step():
        model.base.data.lerp_(model.adapter.data, 0.001)
        take_steps(model.adapter, 1)

    def train_round(_):
        train_after_trial_steps(model, take_step)

    model = create_adapter_model()

    assert run_two_rounds(tmp_path, model, train_round, TWO_BLOCKS)["adapter"] == 8


def test_frozen_encoder_in_an_idle_optimizer_keeps_its_held_progress(tmp_path):
    model = create_model(encoder=(16, 16), head=(16, 16))
    model.encoder.data[0, 0] = 1  # its pruning is a change away from the progress
    optimizers = {name: torch.optim.SGD([value], lr=STEP_SIZE) for name, value in model.items()}
    with EditFederation(tmp_path, model, 2) as federation:
        for is_held in (True, False):
            with enter_round(model, federation.site_directory) as training_round:
                model.encoder.requires_grad_(is_held)
                for name in (name for name in model if model[name].requires_grad):
                    take_steps(model[name], 4, optimizers[name])
                model.encoder.data[0, 0] *= is_held  # prunes one element
                training_round.submit(COUNTS)
            if not is_held:
                federation.submit_peer_update()
            steps = federation.commit_steps()

    means = [2 * float(steps[name].flatten()[1:-1].mean()) for name in ("encoder", "head")]
    assert means == pytest.approx([4, 8], abs=0.05)


@pytest.mark.parametrize("later_step_count", [0, 2])
def test_zeroed_adapter_is_not_stale(tmp_path, later_step_count):
    model = create_adapter_model(is_adapter_zero=True)
    with (
        EditFederation(tmp_path, create_adapter_model()) as federation,
        enter_round(model, federation.site_directory) as training_round,
    ):
        take_steps(model.adapter, 6)
        merge_adapter(model)
        take_steps(model.adapter, later_step_count)

        assert training_round.submit(COUNTS | {"trunk": 100})


@pytest.mark.parametrize("other_edit", ["none", "teacher", "checkpoint"])
def test_zeroed_adapter_is_stale_without_a_merge(tmp_path, other_edit):
    model = create_adapter_model(is_adapter_zero=True)
    initial_base = model.base.data.normal_().clone()
    with (
        EditFederation(tmp_path, create_adapter_model()) as federation,
        enter_round(model, federation.site_directory) as training_round,
    ):
        for index in range(8):
            take_steps(model.adapter, 1)
            if other_edit == "teacher":
                model.base.data.lerp_(model.adapter.data, 0.01)
            if index == 5:
                model.adapter.data.zero_()
            if index == 5 and other_edit == "checkpoint":
                model.base.data.copy_(initial_base)

        with pytest.raises(StaleWeightsError):
            training_round.submit(COUNTS | {"trunk": 100})
