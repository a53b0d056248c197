"""Start markers expose two copies of a disk, and never a single history."""

import random

import pytest

from blockfed.server.metadata import start_markers
from blockfed.server.metadata.evidence import GENERATIONS_PER_LOST_NUMBER, DiskEvidence
from blockfed.server.metadata.identity import DiskIdentity


@pytest.mark.parametrize("seed", range(10))
def test_one_history_has_no_conflict_with_any_of_its_earlier_identities(monkeypatch, seed):
    monkeypatch.setattr(start_markers, "MAX_MARKER_COUNT", 2)
    generator, disks, history = random.Random(seed), [DiskIdentity() for _ in range(5)], []

    for _ in range(500):
        index = generator.randrange(len(disks))
        disk, peer = disks[index], generator.choice(generator.choice([disks, history or disks]))
        assert not disk.is_divergent_from(peer)
        changes = disk.mark_start(), disk.advance_generation(), disk.merge_peer(peer)
        disks[index] = generator.choice(changes)
        history.append(disks[index])

    assert max(len(disk.seen_generations) for disk in disks) <= len(disks) * (1 + 2)


@pytest.mark.parametrize("change", [DiskIdentity.advance_generation, DiskIdentity.mark_start])
@pytest.mark.parametrize("min_generation", [0, 10_000])
def test_conflict_outlasts_gossip_and_later_starts(change, min_generation):
    snapshot = DiskIdentity().mark_start()
    absent = DiskIdentity().merge_peer(change(snapshot).advance_generation())
    restored = snapshot.mark_start().advance_generation(min_generation).mark_start()

    for disk in (restored, DiskIdentity().merge_peer(restored)):
        assert disk.merge_peer(absent).is_divergent_from(absent.merge_peer(disk))
        assert absent.merge_peer(disk).is_divergent_from(disk.merge_peer(absent))
    rejoined = absent.join_cluster(("founder",), restored)
    assert not rejoined.is_divergent_from(restored)
    assert rejoined.is_divergent_from(absent)


def test_markers_are_not_attested():
    disk, evidence = DiskIdentity().mark_start(), DiskEvidence()

    evidence.update_members(disk, [])

    assert evidence.member_generations == {disk.disk_id: 1}
    assert evidence.list_disk_ids(disk) == {disk.disk_id}


@pytest.mark.parametrize(
    ("peer_number", "accepted_number", "expected"),
    [(-1, -1, {"c": 0}), (-1, 0, {}), (5, 5, {"c": 6}), (5, 3, {"c": 6}), (5, 6, {})],
)
def test_only_a_later_accepted_loss_abandons_a_fork(peer_number, accepted_number, expected):
    """`peer_number` is the highest number of the last accepted loss that the peer has read."""
    evidence = DiskEvidence()
    peer = DiskIdentity(generation=(peer_number + 1) * GENERATIONS_PER_LOST_NUMBER + 100)

    evidence.record_fork(DiskIdentity(), "c", peer)

    assert evidence.find_forks(accepted_number) == expected


def test_abandoned_disk_and_disk_from_before_a_restore_are_no_forks():
    evidence, peer = DiskEvidence(), DiskIdentity()

    evidence.record_fork(DiskIdentity().abandon_disks([peer.disk_id]), "c", peer)
    evidence.record_fork(DiskIdentity(founder_disk_ids=("restored",)), "c", peer)

    assert not evidence.find_forks()


def test_restored_disk_that_joins_a_running_cluster_drops_its_generation():
    member = DiskIdentity(generation=50, founder_disk_ids=("a", "b", "c"), has_started=True)
    restored = DiskIdentity(generation=3 * GENERATIONS_PER_LOST_NUMBER).merge_peer(member)

    joined = restored.join_cluster(member.founder_disk_ids, member)

    assert joined.loss_generation == 0
    assert not joined.merge_peer(member.merge_peer(restored)).must_rejoin
