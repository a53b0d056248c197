"""The checker accepts a correct history and reports a seeded violation of each promise."""

import math

import numpy as np
import pytest

from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history import Probe, check_history
from blockfed.testing.history.events import (
    OBSERVER,
    OPERATOR,
    Accept,
    DiskAudit,
    Extension,
    Failure,
    Fetch,
    Isolation,
    LatestRead,
    Outcome,
    Rollback,
    Scan,
    Submit,
)
from blockfed.testing.history.probe import BLOCK_MODALITIES, FROZEN_TENSOR, FROZEN_VALUES
from blockfed.testing.record import Recorder, read_events

PROBE = Probe(chunk_bytes=1024)
ALL_REPLICAS = frozenset({"a", "b", "c"})


class ModelServer:
    """A correct single-process server in float32, whose steps a test can alter."""

    def __init__(self):
        tensors = PROBE.create_initial_tensors()
        del tensors["head.local.weight"]
        self.versions = [(tensors, dict.fromkeys(BLOCK_MODALITIES, 0))]
        self.events = []
        self.fetch_version(OBSERVER)

    @property
    def latest(self):
        return len(self.versions) - 1

    def record_event(self, event):
        time = len(self.events)
        self.events.append(event.replace(started_at=time, finished_at=time + 0.5))
        return event

    def fetch_version(self, actor, number=None, **fields):
        number = self.latest if number is None else number
        blocks = PROBE.observe_version(*self.versions[number], include_patterns=actor == OBSERVER)
        self.record_event(Fetch(actor=actor, number=number, **({"blocks": blocks} | fields)))

    def submit_update(self, site_index, blocks=None, base=None, defect=None):
        site = PROBE.site_names[site_index]
        counts = dict.fromkeys(blocks or PROBE.get_permitted_blocks(site), 10 + 7 * site_index)
        fields = {"sequence": len(self.events), "example_counts": counts, "defect": defect}
        base = self.latest if base is None else base
        return self.record_event(Submit(actor=site, base_version=base, **fields))

    def refuse_update(self, update, reason):
        self.record_event(
            Outcome(actor=update.actor, sequence=update.sequence, refusal_reason=reason)
        )

    def commit_version(
        self, updates, select=lambda block, members: members, edit=lambda *version: None
    ):
        """Commit `updates`. `select` alters a block's contributors, and `edit` the result."""
        tensors, revisions = (dict(part) for part in self.versions[-1])
        advanced_blocks = set()
        for block in BLOCK_MODALITIES:
            members = [update for update in updates if block in update.example_counts]
            is_held = len(members) < PROBE.get_min_contributors(block)
            if members := select(block, [] if is_held else members):
                tensors |= self.aggregate_updates(block, members)
                revisions[block] += 1
                advanced_blocks.add(block)
        edit(tensors, revisions)
        self.versions.append((tensors, revisions))
        for update in updates:
            outcome = Outcome(
                actor=update.actor,
                sequence=update.sequence,
                version_number=self.latest,
                counted_blocks=update.example_counts.keys() & advanced_blocks,
                held_blocks=update.example_counts.keys() - advanced_blocks,
            )
            self.record_event(outcome)
        self.fetch_version(OBSERVER)

    def aggregate_updates(self, block, updates):
        parameter, buffer = f"{block}.weight", f"{block}.running_mean"
        delta_sum = value_sum = total_weight = 0
        for update in updates:
            base_tensors = self.versions[update.base_version][0]
            trained = PROBE.create_trained_tensors(base_tensors, update)
            staleness = self.latest - update.base_version
            weight = update.example_counts.get(block, 10) / math.sqrt(1 + staleness)
            delta_sum += weight * (trained[parameter] - base_tensors[parameter])
            value_sum += weight * trained[buffer]
            total_weight += weight
        new_values = self.versions[-1][0][parameter] + delta_sum / total_weight
        return {parameter: new_values, buffer: value_sum / total_weight}

    def run_round(self, site_count=4, **alterations):
        updates = [self.submit_update(index) for index in range(site_count)]
        self.commit_version(updates, **alterations)
        return updates

    def roll_back(self, target, is_acknowledged=True):
        self.versions.append(self.versions[target])
        number = self.latest if is_acknowledged else None
        self.record_event(Rollback(actor=OPERATOR, target=target, number=number))
        self.fetch_version(OBSERVER)

    def extend_model(self, updates=(), blocks=()):
        self.commit_version(updates)
        self.record_event(Extension(actor=OPERATOR, number=self.latest, blocks=blocks))

    def isolate_replicas(self, replicas, started_at, **fields):
        interval = {"started_at": started_at - 0.25, "finished_at": len(self.events)}
        self.events.append(Isolation(actor=OPERATOR, replicas=replicas, **interval, **fields))

    def list_violations(self):
        self.record_event(LatestRead(actor=OPERATOR, number=self.latest, is_final=True))
        return check_history(PROBE, self.events)


@pytest.fixture
def server():
    server = ModelServer()
    for _ in range(5):
        server.run_round()
    return server


def test_correct_history_has_no_violation(server):
    server.commit_version(
        [server.submit_update(0), server.submit_update(1), server.submit_update(6, base=2)]
    )  # staleness S
    server.commit_version([server.submit_update(0)])  # every block is held
    server.refuse_update(server.submit_update(0, base=6), RefusalReason.DUPLICATE_UPDATE)
    server.refuse_update(server.submit_update(7, base=3), RefusalReason.STALE_BASE_VERSION)
    server.fetch_version("site-7", is_latest=True)
    server.roll_back(2, is_acknowledged=False)
    server.refuse_update(server.submit_update(5, base=7), RefusalReason.BASE_ROLLED_BACK)
    started_at = len(server.events)
    server.run_round(site_count=8)
    server.isolate_replicas({"a"}, started_at, min_version_count=1)
    server.fetch_version(OPERATOR, 1)

    assert server.list_violations() == []


def test_extension_version_does_not_count_toward_max_staleness(server):
    server.extend_model()
    server.refuse_update(server.submit_update(7, base=1), RefusalReason.STALE_BASE_VERSION)
    server.fetch_version("site-7", is_latest=True)
    server.commit_version([server.submit_update(0), server.submit_update(6, base=2)])

    assert server.list_violations() == []


def test_rounding_over_300_rounds_is_within_tolerance(server):
    for index in range(300):
        server.run_round(site_count=2 + index % 7)

    assert server.list_violations() == []


def test_times_of_different_clocks_are_not_compared(server):
    server.fetch_version("site-0", 1, is_latest=True, clock="skewed")

    assert server.list_violations() == []


def lose_acknowledged_version(server):
    server.versions.pop()


def read_stale_latest_version(server):
    server.fetch_version("site-0", 4, is_latest=True)


def store_on_minority(server):
    server.record_event(DiskAudit(actor=OPERATOR, number=5, replicas={"a"}))


def fetch_mixed_version(server):
    old, new = (PROBE.observe_version(*server.versions[n], False) for n in (4, 5))
    server.fetch_version("site-0", blocks=new | {"encoder.rare": old["encoder.rare"]})


def fetch_partial_version(server):
    server.fetch_version("site-0", blocks={})


def fetch_lower_version(server):
    server.fetch_version("site-0", 5)
    server.fetch_version("site-0", 4)


def skip_revision(server):
    server.run_round(edit=lambda tensors, revisions: revisions.update(trunk=9))


def count_rolled_back_base(server):
    server.roll_back(2)
    server.commit_version([server.submit_update(0), server.submit_update(7, base=5)])


def roll_back_to_other_version(server):
    server.roll_back(2)
    server.record_event(Rollback(actor=OPERATOR, target=3, number=6))


def count_twice_in_one_round(server):
    server.run_round(select=lambda block, members: members + members[:1])


def count_in_two_rounds(server):
    replayed_update = server.run_round()[0]
    server.commit_version([server.submit_update(1), server.submit_update(2), replayed_update])


def count_two_updates_of_one_site(server):
    server.commit_version(
        [server.submit_update(0), server.submit_update(0), server.submit_update(1)]
    )


def count_retrained_duplicate(server):
    server.commit_version([server.submit_update(0, base=4), server.submit_update(1)])


def count_in_undeclared_block(server):
    updates = [server.submit_update(0), server.submit_update(2), server.submit_update(4, ["trunk"])]
    server.commit_version(updates, select=lambda block, members: members and updates)


def inflate_denominator(server):
    def edit_values(tensors, revisions):
        old_values = server.versions[-1][0]["trunk.weight"]
        tensors["trunk.weight"] = old_values + (tensors["trunk.weight"] - old_values) * 0.999

    server.run_round(edit=edit_values)


def swap_chunk_deltas(server):
    def edit_values(tensors, revisions):
        old_values = server.versions[-1][0]["trunk.weight"]
        tensors["trunk.weight"] = old_values + (tensors["trunk.weight"] - old_values)[::-1]

    server.run_round(edit=edit_values)


def advance_below_minimum(server):
    updates = [server.submit_update(0), server.submit_update(1)]
    server.commit_version(
        updates, select=lambda block, members: updates if "rare" in block else members
    )


def hold_at_minimum(server):
    server.run_round(select=lambda block, members: [] if "rare" in block else members)


def count_stale_update(server):
    server.commit_version([server.submit_update(0), server.submit_update(7, base=1)])


def refuse_at_max_staleness(server):
    server.refuse_update(server.submit_update(7, base=2), RefusalReason.STALE_BASE_VERSION)
    server.fetch_version("site-7", is_latest=True)


def count_stale_update_after_extension(server):
    server.extend_model()
    count_stale_update(server)


def refuse_at_max_staleness_after_extension(server):
    server.extend_model()
    refuse_at_max_staleness(server)


def advance_block_in_extension(server):
    server.extend_model([server.submit_update(0), server.submit_update(1)])


def hold_update_in_extension(server):
    server.extend_model([server.submit_update(0)])


def keep_appended_block_in_rollback(server):
    for index, event in enumerate(server.events):
        if isinstance(event, Fetch):
            blocks = {name: block for name, block in event.blocks.items() if name != "encoder.rare"}
            server.events[index] = event.replace(blocks=blocks)
    server.extend_model(blocks={"encoder.rare"})
    server.commit_version([server.submit_update(index, ["encoder.rare"]) for index in range(3)])
    server.commit_version([])
    server.record_event(Rollback(actor=OPERATOR, target=5, number=server.latest))


def commit_without_majority(server):
    started_at = len(server.events)
    server.run_round()
    server.isolate_replicas(ALL_REPLICAS, started_at)


def answer_on_minority_side(server):
    server.record_event(LatestRead(actor=OPERATOR, number=5, replica="a"))
    server.isolate_replicas({"a"}, len(server.events) - 1)


def stall_on_majority_side(server):
    server.fetch_version("site-0")
    server.isolate_replicas({"a"}, len(server.events) - 1, min_version_count=1)


def omit_from_one_block(server):
    server.run_round(select=lambda block, members: members[1:] if block == "trunk" else members)


def omit_from_one_chunk(server, elements=slice(None)):
    updates = [server.submit_update(index) for index in range(4)]
    partial_values = server.aggregate_updates("trunk", updates[1:])["trunk.weight"]

    def edit_values(tensors, revisions):
        tensors["trunk.weight"][1, elements] = partial_values[1, elements]

    server.commit_version(updates, edit=edit_values)


def omit_from_half_of_one_chunk(server):
    omit_from_one_chunk(server, slice(128, None))


def lose_committed_update(server):
    server.run_round(5, select=lambda block, members: [m for m in members if m.actor != "site-4"])


def change_final_outcome(server):
    server.refuse_update(server.run_round()[0], RefusalReason.STALE_BASE_VERSION)


def count_refused_update(server):
    updates = [server.submit_update(0), server.submit_update(1)]
    server.refuse_update(updates[0], RefusalReason.STALE_BASE_VERSION)
    server.commit_version(
        updates[1:], select=lambda block, members: updates if block == "trunk" else []
    )


def omit_outcome(server):
    server.record_event(Accept(actor="site-0", sequence=server.submit_update(0).sequence))


def refuse_valid_update(server):
    server.refuse_update(server.submit_update(0), RefusalReason.DUPLICATE_UPDATE)


def serve_private_block(server):
    server.run_round(edit=lambda tensors, _: tensors.update({"head.local.weight": np.ones(64)}))


def store_private_values(server):
    server.record_event(Scan(actor=OPERATOR, location="worker-0", has_private_marker=True))


def serve_unenrolled_site(server):
    server.fetch_version("revoked")


def count_non_finite_update(server):
    server.commit_version(
        [server.submit_update(0), server.submit_update(1, defect=RefusalReason.NON_FINITE_VALUE)]
    )


def omit_version_from_record(server):
    server.run_round()
    server.events.pop()


def fail_in_client(server):
    server.record_event(Failure(actor="site-0", detail="timed out"))


@pytest.mark.parametrize(
    ("seed_violation", "promise", "expected_text"),
    [
        (lose_acknowledged_version, "P1", "final version is 4, but 5"),
        (read_stale_latest_version, "P1", "read 4 as the latest version after 5"),
        (store_on_minority, "P1", "only on ['a']"),
        (fetch_mixed_version, "P2", "encoder.rare at revision 4"),
        (fetch_partial_version, "P2", "lacks"),
        (fetch_lower_version, "P2", "follows version 5"),
        (skip_revision, "P2", "from 5 to 9"),
        (count_rolled_back_base, "P2", "base 5 was undone"),
        (roll_back_to_other_version, "P2", "does not restore"),
        (keep_appended_block_in_rollback, "P2", "does not restore encoder.rare"),
        (advance_block_in_extension, "P2", "extension version 6 changes"),
        (count_twice_in_one_round, "P3", "has weight 0.217391, expected 0.121951"),
        (count_in_two_rounds, "P3", "counted in versions [6, 7]"),
        (count_two_updates_of_one_site, "P3", "slot of site-0 is not one submitted update"),
        (count_retrained_duplicate, "P3", "(base 4) in version 6"),
        (count_in_undeclared_block, "P3", "did not declare"),
        (inflate_denominator, "P3", "has weight"),
        (swap_chunk_deltas, "P3", "not one submitted update"),
        (advance_below_minimum, "P4", "advanced with 2 contributors, K=3"),
        (hold_at_minimum, "P4", "holds encoder.rare with 3 contributors"),
        (count_stale_update, "P4", "staleness 4"),
        (refuse_at_max_staleness, "P4", "wrongly refused"),
        (count_stale_update_after_extension, "P4", "staleness 5"),
        (refuse_at_max_staleness_after_extension, "P4", "wrongly refused"),
        (commit_without_majority, "P5", "versions [6] were committed"),
        (answer_on_minority_side, "P5", "a confirmed version 5"),
        (stall_on_majority_side, "P5", "committed 0 of at least 1"),
        (omit_from_one_block, "P6", "not in the advanced ['trunk']"),
        (omit_from_one_chunk, "P6", "only in chunks [0, 2]"),
        (omit_from_half_of_one_chunk, "P6", "parts of one chunk differ"),
        (lose_committed_update, "P7", "the values show counted []"),
        (change_final_outcome, "P7", "then refused"),
        (count_refused_update, "P7", "but is in versions [6]"),
        (omit_outcome, "P7", "no final outcome"),
        (refuse_valid_update, "P7", "wrongly refused"),
        (hold_update_in_extension, "P7", "extension version 6 is the outcome"),
        (serve_private_block, "P8", "head.local"),
        (store_private_values, "P8", "worker-0"),
        (serve_unenrolled_site, "P8", "revoked is not enrolled"),
        (count_non_finite_update, "P9", "non-finite value in trunk"),
        (omit_version_from_record, "record", "versions [6]"),
        (fail_in_client, "liveness", "timed out"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_checker_reports_seeded_violation(server, seed_violation, promise, expected_text):
    seed_violation(server)

    violations = server.list_violations()

    assert any(v.promise == promise and expected_text in v.detail for v in violations), violations


def test_each_probe_row_is_one_chunk_of_the_layout():
    tensors = PROBE.create_initial_tensors()
    headers = {name: TensorHeader(dtype="F32", shape=t.shape) for name, t in tensors.items()}

    layout = Layout(build_schema(parse_config(PROBE.format_config()), headers))

    assert list(layout.blocks) == list(BLOCK_MODALITIES)
    assert [chunk.size for chunk in layout.chunks] == [PROBE.chunk_bytes] * 12


def test_record_keeps_order_across_processes_and_ignores_torn_line(server, tmp_path):
    for event in server.events:
        Recorder(tmp_path / f"machine-of-{event.actor}", event.actor).append(event)
    with next(tmp_path.rglob("site-0.*")).open("ab") as file:
        file.write(b'{"actor":"site-0","ki')

    events = read_events(tmp_path)

    assert len(events) == len(server.events)
    assert check_history(PROBE, events) == []


@pytest.mark.parametrize(
    ("frozen_tensors", "expected_promises"),
    [
        ({FROZEN_TENSOR: FROZEN_VALUES}, []),
        ({FROZEN_TENSOR: FROZEN_VALUES[::-1]}, ["P2"]),
        ({}, ["P2"]),
    ],
    ids=["intact", "changed", "missing"],
)
def test_each_fetch_must_have_the_frozen_base(frozen_tensors, expected_promises):
    server, probe = ModelServer(), PROBE.replace(has_frozen_base=True)
    tensors, revisions = server.versions[0]

    server.fetch_version(
        "site-0", blocks=probe.observe_version(tensors | frozen_tensors, revisions, False)
    )

    assert [v.promise for v in check_history(probe, server.events)] == expected_promises
