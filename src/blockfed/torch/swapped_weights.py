"""Finds the values of the last step while the program has swapped others into the module.

SIGTERM may interrupt a validation with averaged weights. To swap back, the program holds a copy of
the last step's values, which a sample identifies. See journal/bug-sigterm-in-validation.md.
"""

import contextlib
import gc
from collections import defaultdict
from collections.abc import Iterable, Mapping

import torch
from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.torch.arrays import get_local_values
from blockfed.torch.gradients import is_capturing_graph
from blockfed.torch.host_copy import get_trained_tensor
from blockfed.torch.steps import list_parameters, observe_steps
from blockfed.torch.tensor_jumps import RUN_LENGTH, RunSampler

ROUNDING_TOLERANCE = 1e-5  # relative; an average changes even a constant tensor by its rounding


class StepSampleLog:
    """Create it after a load. It omits sharded tensors, whose copies are on several ranks."""

    def __init__(self, tensors: Mapping[str, Tensor]) -> None:
        trained = {
            name: tensor
            for name, tensor in tensors.items()
            if tensor.is_floating_point() and get_trained_tensor(tensor) is tensor
        }
        self._sampler = RunSampler(trained)
        self._small_tensors = {k: v for k, v in trained.items() if 0 < v.numel() < RUN_LENGTH}
        self._load_sample = self._step_sample = self._read_sample()
        self._shapes = {name: tensor.shape for name, tensor in trained.items()}
        self._trained_ids = set(map(id, trained.values()))
        observe_steps(self)

    def record_step(self, optimizer: Optimizer) -> None:
        is_own = not self._trained_ids.isdisjoint(map(id, list_parameters(optimizer)))
        if is_own and not is_capturing_graph():
            self.finish_step()

    def finish_step(self) -> None:
        with contextlib.suppress(IndexError, RuntimeError):  # a private tensor has shrunk
            self._step_sample = self._read_sample()

    def find_backups(
        self, tensors: Mapping[str, Tensor], ignored_copies: Iterable[Tensor]
    ) -> dict[str, Tensor]:
        """Return the program's copies of the last step's values for the `tensors` that lack them.

        A sample that is constant or has not trained since the load identifies no copy: an older
        checkpoint or another tensor may have it too. An edit is permanent, and nothing is returned,
        if one of its parameters has no such copy, as the base of a merged adapter.
        """
        if any(tensors[name].shape != shape for name, shape in self._shapes.items()):
            return {}
        loaded, last = map(self._split_sample, (self._load_sample, self._step_sample))
        samples = {
            name: _encode_values(sample)
            for name, sample in last.items()
            if name in self._small_tensors or sample.min() != sample.max()
            if _encode_values(sample)
            not in (_encode_values(loaded[name]), self._encode_sample(name, tensors[name]))
        }
        for name in last.keys() - samples.keys():
            values, current = last[name].float(), self._select_sample(name, tensors[name]).float()
            is_changed = not torch.allclose(current.cpu(), values.cpu(), ROUNDING_TOLERANCE, 0)
            if is_changed and isinstance(tensors[name], nn.Parameter):
                return {}
        layouts = {(tensors[name].shape, tensors[name].stride()): name for name in samples}
        copies: dict[tuple[object, bytes], list[Tensor]] = defaultdict(list)
        for value in _list_other_tensors([*tensors.values(), *ignored_copies]) if samples else ():
            for layout, name in layouts.items():
                if value.shape == layout[0]:
                    copies[layout, self._encode_sample(name, value)].append(value)
        backups = {}
        for name, sample in samples.items():
            matches = copies[(tensors[name].shape, tensors[name].stride()), sample]
            if matches and all(torch.equal(x.to(matches[0]), matches[0]) for x in matches[1:]):
                backups[name] = matches[0]
            elif isinstance(tensors[name], nn.Parameter):
                return {}
        # This log's own sample of a small tensor is a copy too, so it shows no swap.
        return backups if backups.keys() - self._small_tensors.keys() else {}

    def _read_sample(self) -> list[Tensor]:
        samples = [tensor.detach().clone() for tensor in self._small_tensors.values()]
        return [*samples, self._sampler.read_sample()] if self._sampler.names else samples

    def _split_sample(self, sample: list[Tensor]) -> dict[str, Tensor]:
        rows = [*sample[:-1], *sample[-1]] if self._sampler.names else sample
        names = [*self._small_tensors, *self._sampler.names]
        return dict(zip(names, rows, strict=True))

    def _encode_sample(self, name: str, tensor: Tensor) -> bytes:
        return _encode_values(self._select_sample(name, tensor))

    def _select_sample(self, name: str, tensor: Tensor) -> Tensor:
        return tensor if name in self._small_tensors else self._sampler.read_run(name, tensor)


def _list_other_tensors(own_tensors: Iterable[Tensor]) -> list[Tensor]:
    """Return this process's dense floating-point tensors that share no memory with those."""
    own_addresses = {get_local_values(x).untyped_storage().data_ptr() for x in own_tensors}
    tensors = []
    # `gc.get_objects` would reference tuples that other threads are still building.
    for value in gc.get_referrers(Tensor, nn.Parameter):
        if type(value) in (Tensor, nn.Parameter) and value.is_floating_point():
            with contextlib.suppress(RuntimeError):  # it has no storage
                storage = value.untyped_storage()
                # Reading a tensor whose storage was resized to 0 would crash the process.
                is_readable = storage.nbytes() >= value.nbytes and storage.data_ptr()
                if is_readable and not value.is_nested and storage.data_ptr() not in own_addresses:
                    tensors.append(value)
    return tensors


def _encode_values(values: Tensor) -> bytes:
    return values.detach().float().cpu().numpy().tobytes()
