"""A history, indexed for the checks."""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import accumulate
from typing import NamedTuple, Protocol, TypeVar

from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.events import (
    Accept,
    BaseEvent,
    BlockObservation,
    Event,
    Exit,
    Extension,
    Fetch,
    LatestRead,
    Outcome,
    Persist,
    Retry,
    Rollback,
    Store,
    Submit,
    Threshold,
)

EventType = TypeVar("EventType", bound=BaseEvent)
UpdateEvent = TypeVar("UpdateEvent", bound=Accept | Persist | Exit)


class Violation(NamedTuple):
    promise: str  # "P1" to "P10", a name such as "liveness", or "record" for an incomplete history
    detail: str

    def __str__(self) -> str:
        return f"{self.promise}: {self.detail}"


class UpdateKey(NamedTuple):
    site: str
    sequence: int

    def __str__(self) -> str:
        return f"update {self.sequence} of {self.site}"


class Acknowledgement(NamedTuple):
    """`event` told its actor that version `number` is saved."""

    number: int
    event: BaseEvent


class Rules(Protocol):
    """What the checks need to know about the federation that a history was recorded on."""

    @property
    def site_names(self) -> Sequence[str]: ...

    @property
    def block_names(self) -> Sequence[str]: ...

    @property
    def replica_count(self) -> int: ...

    @property
    def max_staleness(self) -> int: ...

    def get_permitted_blocks(self, site: str) -> Sequence[str]: ...

    def get_min_contributors(self, block: str) -> int: ...


class History:
    def __init__(
        self,
        rules: Rules,
        events: Sequence[Event],
        *,
        is_masked: bool = False,
        appended_blocks: Sequence[str] = (),
    ) -> None:
        self.rules = rules
        self.is_masked = is_masked
        self.events = events
        self.updates = {UpdateKey(e.actor, e.sequence): e for e in self.get_events(Submit)}
        self.outcomes: dict[UpdateKey, Outcome] = {}  # the first one of the last masking
        self.stores: dict[UpdateKey, Store] = {}  # likewise
        self.remaskings: dict[
            UpdateKey, Retry
        ] = {}  # the start of that one, unless it is the first
        self.changed_outcomes: list[tuple[Outcome, Outcome]] = []  # the first and a later one
        self.acceptances = _index_first_events(self.get_events(Accept))
        exits = [event for event in self.get_events(Exit) if event.is_persisted]
        persistences: list[Persist | Exit] = [*self.get_events(Persist), *exits]
        self.persistences = _index_first_events(persistences)
        self._index_outcomes()
        self.acknowledgements = [
            Acknowledgement(number, event)
            for event in events
            if (number := _get_acknowledged_number(event)) is not None
        ]
        self.latest_number = max((number for number, _ in self.acknowledgements), default=0)
        self.is_complete = any(read.is_final for read in self.get_events(LatestRead))
        # The first observation of each block, preferring one with patterns.
        self.versions: dict[int, dict[str, BlockObservation]] = defaultdict(dict)
        for fetch in self.get_events(Fetch):
            for name, observation in fetch.blocks.items():
                known = self.versions[fetch.number].get(name)
                if known is None or (known.patterns is None and observation.patterns):
                    self.versions[fetch.number][name] = observation
        self.extensions = {event.number: event.blocks for event in self.get_events(Extension)}
        self._absent_blocks = set(appended_blocks).difference(*self.extensions.values())
        self.rollbacks = self._find_rollbacks()
        self._thresholds = self.get_events(Threshold)

    def get_events(self, event_type: type[EventType]) -> list[EventType]:
        return [event for event in self.events if isinstance(event, event_type)]

    def is_envelope_refusal(self, outcome: Outcome) -> bool:
        """Return whether a `Retry` of the same content masks it again, as a new update."""
        return self.is_masked and outcome.refusal_reason is RefusalReason.INVALID_ENVELOPE

    def get_min_examples(self, number: int, block: str) -> int:
        thresholds = (t for t in reversed(self._thresholds) if t.block == block)
        return next((t.min_examples for t in thresholds if t.number <= number), 0)

    def get_block_names(self, number: int) -> list[str]:
        """Return the blocks that version `number` must have."""
        later_names = {name for n, names in self.extensions.items() if n > number for name in names}
        later_names |= self._absent_blocks
        return [name for name in self.rules.block_names if name not in later_names]

    def skip_rollbacks(self, number: int) -> int:
        """Return the last version up to `number` that is no rollback."""
        while number in self.rollbacks:
            number -= 1
        return number

    def is_stale(self, base_number: int, latest_number: int) -> bool:
        """Return whether the round after `latest_number` must refuse. Extensions do not count."""
        extension_count = sum(base_number < number <= latest_number for number in self.extensions)
        return latest_number - base_number - extension_count > self.rules.max_staleness

    def get_digests(self, number: int) -> dict[str, str]:
        blocks = self.versions.get(number, {})
        return {name: blocks[name].digest for name in self.rules.block_names if name in blocks}

    def has_patterns(self, number: int) -> bool:
        blocks = self.versions.get(number, {})
        return all(
            name in blocks and blocks[name].patterns for name in self.get_block_names(number)
        )

    def find_known_number(self, event: BaseEvent, actor: str | None = None) -> int:
        """Return the highest version that `actor`, or else anyone, knew of before `event`."""
        times, numbers = self._known_numbers.get((event.clock, actor), ([], []))
        index = bisect.bisect_left(times, event.started_at)
        return numbers[index - 1] if index else 0

    def find_max_latest_number(self, event: BaseEvent) -> int:
        """Return an upper bound of the latest version at the end of `event`, from later reads."""
        times, numbers = self._latest_reads.get(event.clock, ([], []))
        index = bisect.bisect_right(times, event.finished_at)
        return numbers[index] if index < len(numbers) else self.latest_number

    @cached_property
    def _known_numbers(self) -> dict[tuple[str, str | None], tuple[list[float], list[int]]]:
        """By clock and actor: the acknowledgements' end times, and the highest number by each."""
        timelines: dict[tuple[str, str | None], tuple[list[float], list[int]]] = {}
        for number, event in sorted(self.acknowledgements, key=lambda a: a.event.finished_at):
            for actor in (event.actor, None):
                times, numbers = timelines.setdefault((event.clock, actor), ([], []))
                times.append(event.finished_at)
                numbers.append(max([number, *numbers[-1:]]))
        return timelines

    @cached_property
    def _latest_reads(self) -> dict[str, tuple[list[float], list[int]]]:
        """By clock: the start times of the reads, and the lowest number from each one on."""
        timelines: dict[str, tuple[list[float], list[int]]] = {}
        for number, event in sorted(self.acknowledgements, key=lambda a: a.event.started_at):
            if is_latest_read(event):
                times, numbers = timelines.setdefault(event.clock, ([], []))
                times.append(event.started_at)
                numbers.append(number)
        for _, numbers in timelines.values():
            numbers[::-1] = list(accumulate(reversed(numbers), min))
        return timelines

    def _index_outcomes(self) -> None:
        """An outcome is final, unless it refuses an envelope and the site then submits again."""
        refusals: dict[UpdateKey, Outcome] = {}  # of the updates that were masked again
        for event in self.events:
            if not isinstance(event, Store | Retry | Outcome):
                continue
            key = UpdateKey(event.actor, event.sequence)
            if isinstance(event, Store):
                self.stores.setdefault(key, event)
            elif isinstance(event, Outcome):
                if (first := self.outcomes.setdefault(key, event)).describe() != event.describe():
                    self.changed_outcomes.append((first, event))
            elif key in self.outcomes and self.is_envelope_refusal(self.outcomes[key]):
                refusals[key], self.remaskings[key] = self.outcomes.pop(key), event
                self.stores.pop(key, None)
        for outcome in filter(self.is_envelope_refusal, self.get_events(Outcome)):
            if (key := UpdateKey(outcome.actor, outcome.sequence)) not in self.acceptances:
                self.persistences.pop(key, None)
        self.outcomes = refusals | self.outcomes

    def _find_rollbacks(self) -> dict[int, int]:
        """Return each rollback's target by version. Content identifies an unacknowledged one."""
        requests = self.get_events(Rollback)
        rollbacks = {
            number: request.target
            for request in requests
            for number in range(request.target + 1, self.latest_number + 1)
            if self.get_digests(request.target) == self.get_digests(number)
            and self.get_digests(number) != self.get_digests(number - 1)
        }
        return rollbacks | {r.number: r.target for r in requests if r.number is not None}


def is_latest_read(event: BaseEvent) -> bool:
    return isinstance(event, LatestRead) or (isinstance(event, Fetch) and event.is_latest)


def _index_first_events(events: Iterable[UpdateEvent]) -> dict[UpdateKey, UpdateEvent]:
    return {UpdateKey(event.actor, event.sequence): event for event in reversed(list(events))}


def _get_acknowledged_number(event: Event) -> int | None:
    if isinstance(event, Outcome):
        return event.version_number
    return event.number if isinstance(event, Fetch | LatestRead | Rollback | Extension) else None
