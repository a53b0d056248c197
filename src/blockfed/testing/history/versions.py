"""Checks of the versions that actors saw: P1, P2, P5 and P9."""

from collections import defaultdict
from collections.abc import Iterator

from blockfed.testing.history.contributions import Contributions
from blockfed.testing.history.events import (
    OPERATOR,
    DiskAudit,
    Fetch,
    Isolation,
    LatestRead,
    Pause,
)
from blockfed.testing.history.index import History, Violation, is_latest_read


def check_fetches(history: History) -> Iterator[Violation]:
    """Check that each fetch is whole and finite, and agrees with every other fetch."""
    highest_numbers: dict[str, int] = defaultdict(int)
    for fetch in history.get_events(Fetch):
        subject = f"version {fetch.number} as fetched by {fetch.actor}"
        permitted_blocks = history.rules.get_permitted_blocks(fetch.actor)
        expected_blocks = permitted_blocks if fetch.site_blocks_only else history.rules.block_names
        existing_blocks = set(history.get_block_names(fetch.number))
        if names := sorted(fetch.blocks.keys() & set(history.rules.block_names) - existing_blocks):
            yield Violation("P2", f"{subject} has {names}, which a later version appended")
        if missing_blocks := sorted(
            existing_blocks.intersection(expected_blocks) - fetch.blocks.keys()
        ):
            yield Violation("P2", f"{subject} lacks {missing_blocks}")
        for name, block in fetch.blocks.items():
            other = history.versions[fetch.number][name]
            if (block.digest, block.revision) != (other.digest, other.revision):
                yield Violation(
                    "P2",
                    f"{subject} has {name} at revision {block.revision} with digest {block.digest}"
                    f"; another fetch has revision {other.revision} with digest {other.digest}",
                )
            if not block.has_initial_constants:
                yield Violation("P2", f"{subject} lacks the initial constants of {name}")
            if not block.is_finite:
                yield Violation("P9", f"{subject} has a non-finite value in {name}")
        if fetch.actor != OPERATOR and fetch.number < highest_numbers[fetch.actor]:
            yield Violation("P2", f"{subject} follows version {highest_numbers[fetch.actor]}")
        highest_numbers[fetch.actor] = max(highest_numbers[fetch.actor], fetch.number)


def check_revisions(history: History, contributions: Contributions) -> Iterator[Violation]:
    """Check that a revision grows by one with each change, and that rollbacks restore content."""
    for number, advanced_blocks in contributions.advanced_blocks.items():
        if number in history.rollbacks:
            target_digests = history.get_digests(target := history.rollbacks[number])
            for extension in sorted(n for n in history.extensions if target < n < number):
                target_digests = history.get_digests(extension) | target_digests
            for block, digest in history.get_digests(number).items():
                if target_digests.get(block, digest) != digest:
                    yield Violation("P2", f"rollback version {number} does not restore {block}")
            continue
        if number in history.extensions and advanced_blocks:
            yield Violation("P2", f"extension version {number} changes {sorted(advanced_blocks)}")
        for block in history.get_block_names(number - 1):
            old, new = (history.versions[n][block].revision for n in (number - 1, number))
            if new != old + (block in advanced_blocks):
                change = "changed" if block in advanced_blocks else "did not change"
                detail = f"the values of {block} {change} and its revision went from {old} to {new}"
                yield Violation("P2", f"version {number}: {detail}")


def check_durability(history: History) -> Iterator[Violation]:
    """Check that no read of the latest version misses one that was acknowledged before it."""
    # (clock, time, whether it ends an acknowledgement, number, actor): reads sort first on a tie.
    timeline = [(e.clock, e.finished_at, True, n, e.actor) for n, e in history.acknowledgements]
    for number, event in history.acknowledgements:
        if is_latest_read(event):
            timeline.append((event.clock, event.started_at, False, number, event.actor))
        if isinstance(event, LatestRead) and event.is_final and number < history.latest_number:
            detail = f"the final version is {number}, but {history.latest_number} was acknowledged"
            yield Violation("P1", detail)
    highest_numbers: dict[str, int] = defaultdict(int)  # by clock
    for clock, _, is_acknowledgement, number, actor in sorted(timeline):
        if is_acknowledgement:
            highest_numbers[clock] = max(highest_numbers[clock], number)
        elif number < (highest := highest_numbers[clock]):
            detail = f"{actor} read {number} as the latest version after {highest} was acknowledged"
            yield Violation("P1", detail)
    for audit in history.get_events(DiskAudit):
        if len(audit.replicas) <= history.rules.replica_count // 2:
            detail = f"acknowledged version {audit.number} is only on {sorted(audit.replicas)}"
            yield Violation("P1", detail)


def check_isolations(history: History, contributions: Contributions) -> Iterator[Violation]:
    """Check that isolated replicas confirm nothing, and that the others keep committing."""
    for isolation in history.get_events(Isolation):
        subject = f"while {sorted(isolation.replicas)} had no majority"
        is_total = len(isolation.replicas) == history.rules.replica_count
        acknowledgements = [a for a in history.acknowledgements if isolation.contains(a.event)]
        for number, event in acknowledgements:
            replica = event.replica if isinstance(event, LatestRead) else None
            if is_latest_read(event) and (is_total or replica in isolation.replicas):
                source = replica or "the cluster"
                yield Violation("P5", f"{source} confirmed version {number} as latest {subject}")
        numbers = {number for number, _ in acknowledgements}
        # A version that contains an update first sent in the interval was committed in it.
        new_numbers = {
            number
            for key, blocks_by_version in contributions.counted_blocks.items()
            if isolation.contains(history.updates[key])
            for number in blocks_by_version.keys() & numbers
        }
        if is_total and new_numbers:
            yield Violation("P5", f"versions {sorted(new_numbers)} were committed {subject}")
        if len(new_numbers) < isolation.min_version_count:
            counts = f"{len(new_numbers)} of at least {isolation.min_version_count} versions"
            yield Violation("P5", f"the majority committed {counts} {subject}")


def check_pauses(history: History) -> Iterator[Violation]:
    """A pause lets only a sealed round commit, whose members were submitted before it."""
    for pause in history.get_events(Pause):
        subject = f"a pause at version {pause.number}"
        for number, event in history.acknowledgements:
            is_before_end = event.clock == pause.clock and event.finished_at < pause.finished_at
            if number > pause.number and is_before_end:
                yield Violation("pause", f"version {number} followed {subject}")
        for key, outcome in history.outcomes.items():
            update, version = history.updates.get(key), outcome.version_number
            is_later = (
                update and update.clock == pause.clock and update.started_at > pause.started_at
            )
            if version is not None and version <= pause.number and is_later:
                yield Violation(
                    "pause", f"version {version} counts {key}, which followed {subject}"
                )
