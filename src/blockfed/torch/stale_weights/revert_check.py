"""Samples a module as it trains, and raises if it has not kept a load or a merge."""

import contextlib
import threading
import weakref
from collections.abc import Collection, Iterator, Mapping
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.optim import LBFGS
from torch.optim.optimizer import Optimizer
from torch.utils.hooks import unserializable_hook

from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.schema import TensorKind, format_names
from blockfed.torch.module.binding import ModelBinding, select_tensors
from blockfed.torch.optim.optimizers import (
    WeightCopy,
    is_builtin_optimizer,
    match_master_weights,
)
from blockfed.torch.optim.schedule_free import is_schedule_free, wrap_optimizers
from blockfed.torch.optim.steps import (
    is_capturing_graph,
    list_parameters,
    observe_mode_switches,
    observe_step_starts,
    observe_steps,
)
from blockfed.torch.optim.weight_copies import has_load_hook
from blockfed.torch.parallel.host_copy import get_trained_tensor
from blockfed.torch.stale_weights.load_history import LoadHistory
from blockfed.torch.stale_weights.orthogonal_edits import OrthogonalEdits
from blockfed.torch.stale_weights.sampling import (
    SAMPLED_ELEMENT_COUNT,
    ElementSampler,
    select_positions,
)
from blockfed.torch.stale_weights.tensor_jumps import RunSampler, TensorJumpCheck
from blockfed.torch.stale_weights.trajectory import Interval, Trajectory
from blockfed.torch.tensors.arrays import convert_to_tensor, copy_to_host, get_local_values

SAMPLED_TENSOR_COUNT = 8  # of all blocks together, but at least one of each
MAX_PENDING_SAMPLES = 64  # reading them synchronizes the device
MAX_HOST_SAMPLES = 16  # judged together, while the code is in the cache
MASTER_TOLERANCE = 2**-6  # two units in the last place of bfloat16


class StaleWeightsError(BlockfedError):
    """The module lost a loaded version in `blocks`. Nothing was sent, and it is unmodified."""

    def __init__(self, version_number: int, reasons: Mapping[str, str]) -> None:
        super().__init__(version_number, reasons)
        self.blocks = sorted(reasons)

    def __str__(self) -> str:
        version_number, reasons = self.args
        details = "; ".join(f"block {block!r} {reasons[block]}" for block in self.blocks)
        return (
            f"the module did not keep version {version_number}, so its update would undo other "
            f"sites' training and is not sent: {details}. Restore a checkpoint before joining the "
            "federation. If the trainer has its own copy of the weights (master weights, slow "
            "weights or an average), update it in a hook of blockfed.torch.register_load_hook. If "
            "the program constrains or resets a tensor on purpose, list it in unchecked_tensors"
        )


class RevertCheck:
    def __init__(self, site_directory: Path | None = None) -> None:
        self._history = LoadHistory(site_directory)
        self._samplers: dict[str, _BlockSampler] = {}
        self._masters: dict[int, list[WeightCopy]] = {}  # as of the last load
        self._stepped_master_ids: set[int] = set()  # the others may belong to an earlier run
        self._tensor_check: TensorJumpCheck | None = None
        self._orthogonal_edits = OrthogonalEdits()
        self._initial_runs: dict[str, Tensor] = {}  # before the first load, by the sampler's key
        self._parameter_ids: set[int] = set()  # that train the module, as of the last load
        self._other_optimizer_ids: set[int] = set()  # that have started a step since then
        self.unchecked_names: set[str] = set()
        self._version_number = 0
        self._has_optimizer_step = False  # since the last `finish_step`
        observe_steps(self)
        observe_step_starts(self)
        observe_mode_switches(self)

    def close(self) -> None:
        """Stop sampling. Freeing a sampler removes its gradient hook."""
        self._samplers, self._masters, self._stepped_master_ids = {}, {}, set()
        self._tensor_check, self._orthogonal_edits = None, OrthogonalEdits()

    def release_views(self) -> None:
        self._orthogonal_edits.release_device_memory()
        if self._tensor_check:
            self._tensor_check.sampler.release_views()
        for sampler in self._samplers.values():
            sampler.release_views()

    def exclude_tensors(self, binding: ModelBinding, patterns: Collection[str]) -> None:
        """Call it before the first load, with the glob patterns of `unchecked_tensors`."""
        names = [k for k, x in binding.schema.tensors.items() if x.kind is TensorKind.PARAMETER]
        for pattern in [patterns] if isinstance(patterns, str) else patterns:
            if not (matches := [name for name in names if fnmatchcase(name, pattern)]):
                raise ConfigurationError(
                    f"the pattern {pattern!r} of unchecked_tensors matches none of the model's "
                    f"parameters, which are {format_names(names)}"
                )
            self.unchecked_names.update(matches)

    @contextlib.contextmanager
    def record_load(self, binding: ModelBinding, version: Version) -> Iterator[None]:
        """The body loads `version`, with or without the site's progress."""
        blocks = binding.shared_blocks & binding.permitted_blocks
        samplers = {}
        for block in blocks:
            if tensors := self._select_parameters(binding, [block]):
                samplers[block] = self._samplers.get(block) or _BlockSampler(tensors, len(blocks))
        before = {block: value.read_sample(binding.tensors) for block, value in samplers.items()}
        parameters = self._select_parameters(binding, blocks)
        run_sampler, previous_check = RunSampler(parameters), self._tensor_check
        last_runs = run_sampler.read_values(parameters) if run_sampler.names else None
        yield
        if version.number != self._version_number or not self._samplers:
            is_comparable = previous_check and previous_check.sampler.key == run_sampler.key
            self._record_history(
                {block: before[block] for block in blocks & self._samplers.keys()},
                last_runs if is_comparable else None,
            )
            self._history.start_load()
        for sampler in samplers.values():
            history = self._history.list_samples(sampler.key)
            sampler.record_load(binding.tensors, version, history)
        self._tensor_check = None
        if last_runs is not None:
            self._start_tensor_check(run_sampler, parameters, version, last_runs)
        self._parameter_ids = {id(get_trained_tensor(x)) for x in binding.model.parameters()}
        self._other_optimizer_ids = set()
        self._samplers, self._version_number = samplers, version.number
        masters = {} if has_load_hook(binding.model) else match_master_weights(binding.model)
        self._masters, self._stepped_master_ids = masters, set()
        wrap_optimizers()

    @contextlib.contextmanager
    def record_restore(self, binding: ModelBinding, blocks: set[str]) -> Iterator[None]:
        """The body returns `blocks` to values that they had since the last load."""
        self.verify(binding)
        yield
        if self._tensor_check:
            self._tensor_check.expect_write()
        for block in blocks.intersection(self._samplers):
            sampler = self._samplers[block]
            sampler.trajectory.record_restore(sampler.read_sample(binding.tensors).cpu())

    def record_step_start(self, optimizer: Optimizer) -> None:
        self.record_step(optimizer, is_finished=False)
        if id(optimizer) not in self._other_optimizer_ids:
            parameters = list_parameters(optimizer)
            if self._parameter_ids.isdisjoint(map(id, parameters)) and not is_capturing_graph():
                self._other_optimizer_ids.add(id(optimizer))
                for sampler in self._samplers.values():
                    sampler.find_trained_copy(parameters)

    def record_step(self, optimizer: Optimizer, is_finished: bool = True) -> None:
        parameter_ids = set(map(id, list_parameters(optimizer)))
        self._stepped_master_ids |= self._masters.keys() & parameter_ids
        self._has_optimizer_step = True
        if self._tensor_check and not parameter_ids.isdisjoint(self._parameter_ids):
            if is_capturing_graph():  # its replays call no hook
                self._tensor_check.ignore_steps()
            else:
                self._tensor_check.take_sample(follows_step=is_finished)
        has_hooks = optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks
        # `OptimizerModes` refuses a schedule-free optimizer's stale state.
        is_known = is_builtin_optimizer(optimizer) or is_schedule_free(optimizer)
        is_gradient_step = is_known and not has_hooks
        for sampler in self._samplers.values():
            if not parameter_ids.isdisjoint(map(id, sampler.tensors.values())):
                sampler.record_step(is_gradient_step and is_finished)
                sampler.follows_gradient_step = is_gradient_step and is_finished
                sampler.is_in_gradient_step = isinstance(optimizer, LBFGS) and not is_finished
            sampler.may_have_trained = True  # perhaps in a copy of the module

    @contextlib.contextmanager
    def record_mode_switch(self, parameters: list[Tensor]) -> Iterator[None]:
        ids = set(map(id, parameters))
        check = None if ids.isdisjoint(self._parameter_ids) else self._tensor_check
        with contextlib.ExitStack() as stack:
            for sampler in self._samplers.values():
                if not ids.isdisjoint(map(id, sampler.tensors.values())):
                    stack.enter_context(sampler.record_mode_switch())
            if check:
                check.take_sample(follows_step=False)
            yield
        if check:
            check.expect_write()
            check.take_sample(follows_step=False)

    def record_progress(self, blocks: set[str]) -> None:
        """The site's own uncounted training has returned to `blocks`, which undoes no version."""
        if self._tensor_check:
            self._tensor_check.expect_write()
        for block in blocks.intersection(self._samplers):
            self._samplers[block].record_step(is_gradient_step=True)

    def finish_step(self) -> None:
        has_step, self._has_optimizer_step = self._has_optimizer_step, False
        for sampler in self._samplers.values():
            sampler.may_have_trained = True
            if not (has_step and sampler.follows_gradient_step):
                sampler.record_step()

    def verify(self, binding: ModelBinding) -> None:
        """Raise `StaleWeightsError` unless the module has kept the last load."""
        reasons, constrained_names, has_merge = {}, set(), False
        if self._tensor_check:
            self._tensor_check.sampler.select_tensors(binding.tensors)
            self._tensor_check.finish_samples()
            constrained_names = self._tensor_check.find_constrained_tensors()
            has_merge = self._tensor_check.has_merged_adapter()
        for block, sampler in self._samplers.items():
            sampler.record_final_values(binding.tensors)
            if constrained_names and set() < sampler.find_edited_tensors() <= constrained_names:
                continue
            if share := sampler.trajectory.compute_reverted_share(ignores_zeroing=has_merge):
                reasons[block] = f"jumped {share:.0%} of the way back to its values before a load"
            elif sampler.trajectory.is_pulled_back:
                reasons[block] = "moved toward its values before a load between optimizer steps"
            elif self._version_number and sampler.trajectory.is_replaced_before_training:
                reasons[block] = "was overwritten before its first gradient"
        if self._tensor_check:
            names = self._tensor_check.find_reverted_tensors()
            for block in {binding.schema.tensors[name].block for name in names}:
                own_names = format_names(binding.block_tensors[block].keys() & names)
                reasons.setdefault(block, f"jumped back in {own_names} to values before a load")
        masters = [copy for key in self._stepped_master_ids for copy in self._masters[key]]
        mismatched_ids = {id(copy.parameter) for copy in masters}
        mismatched_ids -= {id(copy.parameter) for copy in masters if _is_current(copy)}
        for name, tensor in binding.shared_tensors.items():
            if id(tensor) in mismatched_ids:
                reason = f"differs in {name!r} from the master weights that matched it by value"
                reasons.setdefault(binding.schema.tensors[name].block, reason)
        if reasons:
            raise StaleWeightsError(self._version_number, reasons)
        samplers = self._samplers.items()
        self._record_history({block: x.read_sample(binding.tensors) for block, x in samplers})

    def _select_parameters(
        self, binding: ModelBinding, blocks: Collection[str]
    ) -> dict[str, Tensor]:
        tensors = select_tensors(binding, blocks, TensorKind.PARAMETER)
        return {k: x for k, x in tensors.items() if x.numel() and k not in self.unchecked_names}

    def _start_tensor_check(
        self,
        sampler: RunSampler,
        parameters: Mapping[str, Tensor],
        version: Version,
        last_runs: Tensor,
    ) -> None:
        initial = self._initial_runs.setdefault(sampler.key, last_runs)
        history = [torch.stack([initial, initial]), *self._history.list_samples(sampler.key)]
        values = {name: convert_to_tensor(version.tensors[name]) for name in sampler.names}
        loaded, version_runs = sampler.read_values(parameters), sampler.read_values(values)
        self._tensor_check = TensorJumpCheck(
            sampler, loaded, version_runs, history, self._orthogonal_edits
        )

    def _record_history(self, samples: Mapping[str, Tensor], runs: Tensor | None = None) -> None:
        pairs = ((self._samplers[block], sample.cpu()) for block, sample in samples.items())
        stacks = {sampler.key: sampler.trajectory.stack_states(last) for sampler, last in pairs}
        if self._tensor_check:
            stacks[self._tensor_check.sampler.key] = self._tensor_check.stack_states(runs)
        self._history.record_samples(stacks)


class _BlockSampler:
    """Reads fixed elements of a block after each backward pass, and around each optimizer step."""

    def __init__(self, tensors: Mapping[str, Tensor], block_count: int) -> None:
        tensor_count = max(1, SAMPLED_TENSOR_COUNT // block_count)
        # The history of loads would otherwise grow with the block count.
        element_count = SAMPLED_ELEMENT_COUNT >> min(4, (block_count // 32).bit_length())
        names = [name for name, tensor in tensors.items() if tensor.requires_grad] or list(tensors)
        generator = np.random.default_rng(0)
        positions = {}
        self.key = ""  # equal in every job that samples the same elements
        # Matrices first: a scale near 1 hardly changes in 16 bits.
        shuffled_names = [names[index] for index in generator.permutation(len(names))]
        for name in sorted(shuffled_names, key=lambda name: tensors[name].dim() < 2)[:tensor_count]:
            shape = get_local_values(get_trained_tensor(tensors[name])).shape
            positions[name] = select_positions(shape, generator, element_count)
            self.key += f"{name}{list(shape)}"
        self.tensors: dict[str, Tensor] = {}
        self._names, self._sampler = list(positions), ElementSampler(list(positions.values()))
        self.release_views = self._sampler.release_views
        self.trajectory = Trajectory(self.read_sample(tensors).cpu())
        self.may_have_trained = False  # since the load
        self.is_in_gradient_step = False  # L-BFGS computes several gradients in one step
        self.follows_gradient_step = False  # then the next step's first sample shows any change
        self._are_steps_visible = False
        self._pending: list[tuple[Tensor, Interval, Tensor | None]] = []
        self._gradient: Tensor | None = None  # the last one of the first tensor
        self._trained_copies: list[Tensor] = []  # of the first tensor, since the load
        self._write_count = 0  # at the last sample
        self._lock = threading.Lock()  # autograd has its own threads
        self._hook = contextlib.ExitStack()
        weakref.finalize(self, self._hook.close)

    def read_sample(self, tensors: Mapping[str, Tensor]) -> Tensor:
        return self._sampler.read_values([tensors[name] for name in self._names])

    def find_edited_tensors(self) -> set[str]:
        """Return the sampled tensors that changed since the load other than by gradient steps."""
        sizes = [positions.shape[1] for positions in self._sampler.positions]
        pairs = zip(self._names, self.trajectory.is_edited.split_with_sizes(sizes), strict=True)
        return {name for name, is_edited in pairs if is_edited.any()}

    def record_load(
        self, tensors: Mapping[str, Tensor], version: Version, history: list[Tensor]
    ) -> None:
        self._read_pending_samples()
        values = {name: convert_to_tensor(version.tensors[name]) for name in self._names}
        after = self.read_sample(tensors).cpu()
        self.trajectory.record_load(after, self.read_sample(values), history)
        self.tensors = {name: get_trained_tensor(tensors[name]) for name in self._names}
        self.may_have_trained = self._are_steps_visible = self.follows_gradient_step = False
        self._write_count, self._trained_copies = self._count_writes(), []
        self._hook.close()
        reference, tensor = weakref.WeakMethod(self._record_gradient), self._get_first_tensor()

        @unserializable_hook  # type: ignore[untyped-decorator]
        def record_gradient(gradient: Tensor | None) -> None:
            if not torch.compiler.is_compiling() and (method := reference()):
                method(gradient)

        if tensor.requires_grad and hasattr(tensor, "_hp_mapping"):  # DeepSpeed clears `grad` first
            self._hook.enter_context(tensor.register_hook(record_gradient))
        elif tensor.requires_grad and tensor.is_leaf:
            register_hook = tensor.register_post_accumulate_grad_hook
            self._hook.enter_context(register_hook(lambda value: record_gradient(value.grad)))

    def record_step(self, is_gradient_step: bool = False) -> None:
        self._are_steps_visible = not is_capturing_graph()  # a replay calls no hook
        if self._are_steps_visible:
            interval = Interval.SINGLE_STEP if self.may_have_trained else Interval.BEFORE_TRAINING
            self._take_sample(Interval.GRADIENT_STEP if is_gradient_step else interval)
        self.may_have_trained = True

    @contextlib.contextmanager
    def record_mode_switch(self) -> Iterator[None]:
        interval = Interval.SINGLE_STEP if self._are_steps_visible else Interval.UNKNOWN
        self._take_sample(interval if self.may_have_trained else Interval.BEFORE_TRAINING)
        yield
        self._take_sample(Interval.MODE_SWITCH)

    def find_trained_copy(self, parameters: list[Tensor]) -> None:
        """`parameters` start their first step since the load. A fresh copy equals the module."""
        self._trained_copies = list(filter(self._is_copy, parameters)) or self._trained_copies

    def record_final_values(self, tensors: Mapping[str, Tensor]) -> None:
        self.tensors = {name: get_trained_tensor(tensors[name]) for name in self._names}
        is_assigned = self._count_writes() - self._write_count in (1, 2)
        is_assigned = is_assigned and not any(map(self._is_copy, self._trained_copies))
        interval = Interval.ASSIGNMENT if is_assigned else Interval.UNKNOWN
        self._take_sample(Interval.SINGLE_STEP if self._are_steps_visible else interval)
        self._read_pending_samples()

    def _record_gradient(self, gradient: Tensor | None) -> None:
        is_routine = self.follows_gradient_step and not is_capturing_graph()
        if not is_routine:
            self.record_step(self.is_in_gradient_step)
        self._gradient, self.follows_gradient_step = None, False
        if is_routine and not self.trajectory.has_other_changes:
            return  # only those are compared with the gradient
        if self._are_steps_visible and gradient is not None and not gradient.is_sparse:
            self._gradient = self._sample_first_tensor(gradient)

    def _is_copy(self, tensor: Tensor) -> bool:
        first = self._get_first_tensor()
        if type(tensor) is not type(first) or tensor.shape != first.shape or tensor.is_meta:
            return False
        sample, other = self._sample_first_tensor(first), self._sample_first_tensor(tensor)
        return torch.equal(sample, other.to(sample))

    def _sample_first_tensor(self, tensor: Tensor) -> Tensor:
        return self._sampler.read_values([tensor])

    def _get_first_tensor(self) -> Any:
        return next(iter(self.tensors.values()))

    def _take_sample(self, interval: Interval) -> None:
        with self._lock:
            sample = self._sampler.read_sample(list(self.tensors.values()))
            previous = self._pending[-1][0] if self._pending else self.trajectory.current
            if is_new := sample is not previous or interval is Interval.MODE_SWITCH:
                self._pending.append((sample, interval, self._gradient))
        self._write_count = self._count_writes()
        max_count = MAX_PENDING_SAMPLES
        if sample.is_cpu:  # another change decides whether the next gradient is sampled
            max_count = MAX_HOST_SAMPLES if interval is Interval.GRADIENT_STEP else 1
        if is_new and len(self._pending) >= max_count:
            self._read_pending_samples()

    def _read_pending_samples(self) -> None:
        with self._lock:
            samples = copy_to_host([sample for sample, _, _ in self._pending])
            for sample, (_, interval, gradient) in zip(samples, self._pending, strict=True):
                self.trajectory.record_sample(sample, interval, gradient)
            self._pending = []

    def _count_writes(self) -> int:
        tensor = self._get_first_tensor()
        return 0 if tensor.is_inference() else tensor._version


def _is_current(master: WeightCopy) -> bool:
    values = master.select_elements(get_local_values(master.parameter)).to(master.values.dtype)
    return torch.allclose(master.values, values, MASTER_TOLERANCE, 1e-6, equal_nan=True)
