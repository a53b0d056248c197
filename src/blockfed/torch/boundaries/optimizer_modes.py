"""Reads the weights of a schedule-free optimizer in the mode in which they were loaded.

Its `train` and `eval` move the weights by a distance that earlier rounds have built up, so a
difference between two modes would repeat or retract their training. See
journal/schedule-free-modes.md.
"""

import contextlib
import weakref
from collections.abc import Collection, Iterator

from torch import Tensor, nn
from torch.optim.optimizer import Optimizer

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.torch.boundaries.boundary import Boundary
from blockfed.torch.optim.iterate_check import IterateCheck
from blockfed.torch.optim.optimizers import list_optimizers
from blockfed.torch.optim.schedule_free import (
    ModeSwitch,
    find_switch,
    list_iterates,
    list_switches,
    wrap_optimizers,
)
from blockfed.torch.optim.steps import (
    list_parameters,
    observe_mode_switches,
    observe_step_starts,
    observe_steps,
)
from blockfed.torch.parallel.ranks import RankGroup
from blockfed.torch.tensors.arrays import get_local_values
from blockfed.torch.tensors.checksums import ChecksumReader, Checksums


class OptimizerModes:
    """Follows the schedule-free optimizers of one rank's module, from `record_load` to `close`."""

    def __init__(self, model: nn.Module, boundary: Boundary) -> None:
        self.shared_paths: Collection[str] = ()  # of parameters; set it before a `record_load`
        self.unchecked_paths: Collection[str] = ()  # whose iterates the program may edit
        self._model, self._boundary = model, boundary
        self._paths_by_id: dict[int, str] = {}  # of those parameters
        self._records: weakref.WeakKeyDictionary[Optimizer, _Record] = weakref.WeakKeyDictionary()
        # Of each optimizer's `state` at the last load, which compiled steps may fill unobserved.
        self._state_ids: weakref.WeakKeyDictionary[Optimizer, int] = weakref.WeakKeyDictionary()
        observe_step_starts(self)
        observe_steps(self)
        observe_mode_switches(self)

    def close(self) -> None:
        self._paths_by_id = {}

    def record_load(self) -> None:
        parameters = self._model.named_parameters()
        self._paths_by_id = {id(x): path for path, x in parameters if path in self.shared_paths}
        wrap_optimizers()
        for optimizer in list_optimizers():
            self._state_ids[optimizer] = id(vars(optimizer).get("state"))
            if self._select_iterates(optimizer) and (switch := find_switch(optimizer)):
                record = self._records.setdefault(optimizer, _Record(switch))
                record.switch, record.has_step = switch, False
                record.load_mode = self._get_shared_mode(record)
                self._sample_iterates(record)

    def record_version(self) -> None:
        """The module holds a whole version, which must outlast an optimizer's `eval`."""
        ids = {id(x) for path, x in self._model.named_parameters() if path in self.shared_paths}
        for switch in list_switches(ids):
            switch.record_version(ids)

    def record_iterates(self) -> None:
        """blockfed has replaced iterates, inside `enter_load_modes`."""
        for optimizer, record in self._records.items():
            record.iterates.record_samples(optimizer)

    @contextlib.contextmanager
    def enter_load_modes(self, ranks: RankGroup | None = None) -> Iterator[bool]:
        """The body may read or write the shared parameters. The others keep their mode.

        Yields whether a mode differs. With `ranks`, every rank must call it, and all raise for an
        edit of any shard.
        """
        # These references keep the garbage collector from freeing a discarded optimizer.
        owners = {record: record.switch.get_owner() for record in self._records.values()}
        records = [record for record, owner in owners.items() if owner and record.is_active]
        records = records if self._paths_by_id else []
        for record in records:
            record.verify_state()
            if record.load_mode is None:
                record.load_mode = self._get_shared_mode(record)
            if record.has_step:  # otherwise compiled steps may have changed the iterates
                record.iterates.compare_samples(record.switch.get_optimizer())
        paths = {path for record in records for path in self._list_edited_paths(record)}
        results = [(paths, any(record.iterates.has_edit for record in records))]
        if records and ranks and ranks.has_peers:
            results = ranks.gather_objects(results[0])
        if any(has_edit for _, has_edit in results):
            raise _create_state_error(
                ". If the program constrains a parameter's iterate 'z' on purpose, list that "
                "parameter in unchecked_tensors"
            )
        paths = {path for rank_paths, _ in results for path in rank_paths}
        if paths:
            raise ConfigurationError(
                f"the parameters {format_names(paths)} were edited after the eval() of a "
                "schedule-free optimizer that is read in training mode, whose train() would "
                "partly undo the edit, so they are not sent; call optimizer.train() before the edit"
            )
        is_converted = any(record.load_mode != self._get_shared_mode(record) for record in records)
        with contextlib.ExitStack() as stack:
            for record in records:
                mode = bool(record.load_mode)
                stack.enter_context(record.switch.enter_mode(self._model, mode, self._paths_by_id))
            yield is_converted

    def record_step_start(self, optimizer: Optimizer) -> None:
        if not (self._records or list_iterates(optimizer)):
            return
        if not (ids := self._paths_by_id.keys() & map(id, list_parameters(optimizer))):
            return
        for other, record in self._records.items():
            if other is not optimizer and not ids.isdisjoint(map(id, list_parameters(other))):
                record.is_active = False
        if optimizer in self._records:
            self._records[optimizer].verify_state()
            self._records[optimizer].iterates.compare_samples(optimizer)
            if self._records[optimizer].load_mode is False:
                self._boundary.discard_state()  # its copy cannot be converted with later iterates
        elif (
            self._state_ids.get(optimizer) != id(vars(optimizer).get("state"))
            and self._select_iterates(optimizer)
            and find_switch(optimizer)
        ):
            raise _create_state_error()

    def record_step(self, optimizer: Optimizer) -> None:
        if optimizer not in self._records:
            if not (self._select_iterates(optimizer) and (switch := find_switch(optimizer))):
                return
            self._records[optimizer] = _Record(switch)
        record = self._records[optimizer]
        record.is_active = record.has_step = True
        self._sample_iterates(record)
        record.iterates.record_samples(optimizer)

    @contextlib.contextmanager
    def record_mode_switch(self, parameters: list[Tensor]) -> Iterator[None]:
        records = [record for record in self._records.values() if record.switch.is_switching]
        ids = map(id, self._model.parameters() if self._paths_by_id else ())
        is_own = not set(map(id, parameters)).isdisjoint(ids)
        with self._boundary.follow_change() if is_own else contextlib.nullcontext():
            yield
        for record in records if is_own else ():
            record.is_active = True
            is_training = self._get_shared_mode(record)
            record.checksums = {} if is_training else self._compute_checksums(record)

    def _get_shared_mode(self, record: "_Record") -> bool:
        return record.switch.get_parameter_mode(self._paths_by_id)

    def _sample_iterates(self, record: "_Record") -> None:
        if not record.iterates.has_samples:
            pairs = self._select_iterates(record.switch.get_optimizer()).items()
            record.iterates.select_samples([x for k, x in pairs if k not in self.unchecked_paths])

    def _select_iterates(self, optimizer: Optimizer) -> dict[str, tuple[Tensor, Tensor]]:
        """Return each shared parameter with its iterate, by its path."""
        paths = self._paths_by_id
        return {paths[id(x)]: (x, z) for x, z in list_iterates(optimizer) if id(x) in paths}

    def _compute_checksums(self, record: "_Record") -> dict[str, list[Checksums]]:
        return {
            path: [ChecksumReader().compute_checksums([get_local_values(x)]) for x in pair]
            for path, pair in self._select_iterates(record.switch.get_optimizer()).items()
        }

    def _list_edited_paths(self, record: "_Record") -> list[str]:
        """Find the edits that a conversion would alter. blockfed's writes move the iterate too."""
        if not record.load_mode or self._get_shared_mode(record):
            return []
        pairs, reader = self._select_iterates(record.switch.get_optimizer()), ChecksumReader()
        return [
            path
            for path in pairs.keys() & record.checksums.keys()
            for checks in [zip(record.checksums[path], pairs[path], strict=True)]
            if [reader.matches_tensors(x, [get_local_values(y)]) for x, y in checks]
            == [False, True]
        ]


class _Record:
    """What a loop knows about an optimizer whose iterates follow its loads."""

    def __init__(self, switch: ModeSwitch) -> None:
        self.switch = switch
        self.load_mode: bool | None = None  # None if it had no state then, so that both were equal
        self.is_active = False  # no other optimizer has moved its parameters since it did
        self.checksums: dict[str, list[Checksums]] = {}  # as of the last `eval`
        self.has_step = False  # an observed one, since the last load
        self.iterates = IterateCheck()
        self._state = switch.get_optimizer().state

    def verify_state(self) -> None:
        """`load_state_dict` replaces `state`. Accelerate calls it with the same tensors."""
        optimizer = self.switch.get_optimizer()
        if optimizer.state is not self._state:
            if any(z is not self._state.get(x, {}).get("z") for x, z in list_iterates(optimizer)):
                raise _create_state_error()
            self._state = optimizer.state


def _create_state_error(suffix: str = "") -> ConfigurationError:
    return ConfigurationError(
        "a schedule-free optimizer has loaded its state after joining the federation, so its steps "
        "would move the weights back to that state and undo other sites' training; restore the "
        f"module, and call the optimizer's load_state_dict before joining{suffix}"
    )
