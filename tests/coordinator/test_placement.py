import pytest

from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol.rpc import Address
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.workers.placement import place_chunks

CHUNK_COUNTS = {"report": 420, "xray": 328, "mri": 381, "pathology": 763}
SITE_COUNTS = {"report": 400, "xray": 300, "mri": 60, "pathology": 14}


def build_layout(chunk_counts):
    blocks = "".join(f'[[blocks]]\nname = "{n}"\ntensors = ["{n}"]\n' for n in chunk_counts)
    headers = {n: TensorHeader(dtype="F32", shape=(c, 1 << 18)) for n, c in chunk_counts.items()}
    config = parse_config(f'name = "x"\ncluster.chunk_bytes = {1 << 20}\n{blocks}')
    return Layout(build_schema(config, headers))


def build_workers(count, workers_per_machine=1):
    return [
        WorkerInfo(
            worker_id=str(index),
            address=Address(node="worker", host="localhost", port=index + 1),
            machine=f"{index // workers_per_machine:03d}",
            memory_bytes=1 << 30,
            disk_bytes=1 << 33,
        )
        for index in range(count)
    ]


def compute_imbalance(layout, placement):
    loads = [sum(SITE_COUNTS[layout.chunks[i].block] for i in shard) for shard in placement.shards]
    return max(loads) * len(loads) / sum(loads)


def list_owner_ids(placement):
    return [placement.workers[owner].worker_id for owner in placement.owners]


@pytest.mark.parametrize("worker_count", [3, 16, 128])
def test_load_is_even_although_workers_join_one_by_one(worker_count):
    layout, placement = build_layout(CHUNK_COUNTS), None
    for count in range(1, worker_count + 1):
        placement = place_chunks(layout, build_workers(count), SITE_COUNTS, placement)

    assert compute_imbalance(layout, placement) < 1.1


@pytest.mark.parametrize("worker_count", [4, 64])
def test_load_follows_the_weights_after_a_change(worker_count):
    layout, workers = build_layout(CHUNK_COUNTS), build_workers(worker_count)
    before = place_chunks(layout, workers, SITE_COUNTS, None)
    workers[::2] = [worker.replace(weight=2) for worker in workers[::2]]

    after = place_chunks(layout, workers, SITE_COUNTS, before)

    loads = [sum(SITE_COUNTS[layout.chunks[i].block] for i in shard) for shard in after.shards]
    relative_loads = [load / worker.weight for load, worker in zip(loads, workers, strict=True)]
    assert max(relative_loads) < 1.1 * min(relative_loads)


def test_losing_a_worker_moves_only_its_chunks():
    layout, workers = build_layout(CHUNK_COUNTS), build_workers(16)
    before = place_chunks(layout, workers, SITE_COUNTS, None)

    after = place_chunks(layout, workers[1:], SITE_COUNTS, before)

    pairs = zip(list_owner_ids(before), list_owner_ids(after), strict=True)
    assert {old for old, new in pairs if old != new} == {"0"}
    assert compute_imbalance(layout, after) < 1.05


def test_tiny_blocks_spread_to_a_new_worker():
    layout = build_layout({f"b{index}": 1 for index in range(100)})
    before = place_chunks(layout, build_workers(1), {}, None)

    after = place_chunks(layout, build_workers(4), {}, before)

    assert [len(shard) for shard in after.shards] == [25] * 4


@pytest.mark.parametrize("machine_count", [2, 3, 4, 7])
def test_each_machine_is_backed_up_by_exactly_one_other(machine_count):
    workers = build_workers(4 * machine_count, 4)

    placement = place_chunks(build_layout(CHUNK_COUNTS), workers, SITE_COUNTS, None)

    machines = [worker.machine for worker in placement.workers]
    links = {(machines[owner], machines[backup]) for owner, backup in enumerate(placement.backups)}
    assert len(links) == machine_count
    assert all(owner != backup for owner, backup in links)
    assert sorted(placement.backups) == list(range(len(workers)))


@pytest.mark.parametrize("worker_count", [10, 29, 64])
def test_sites_that_enroll_after_the_workers_leave_memory_even_and_losses_cheap(worker_count):
    layout, before = build_layout(CHUNK_COUNTS), None
    for count in range(1, worker_count + 1):
        before = place_chunks(layout, build_workers(count), {}, before)
    before = place_chunks(layout, before.workers, SITE_COUNTS, before)

    after = place_chunks(layout, before.workers[1:], SITE_COUNTS, before)

    assert max(map(len, before.shards)) < 1.3 * len(layout.chunks) / worker_count
    pairs = zip(list_owner_ids(before), list_owner_ids(after), strict=True)
    assert {old for old, new in pairs if old != new} == {"0"}


@pytest.mark.parametrize("worker_count", [4, 29, 64])
def test_unchanged_workers_keep_their_chunks_after_an_enrollment_or_a_loss(worker_count):
    layout, workers = build_layout(CHUNK_COUNTS), build_workers(worker_count)
    before_enrollment = place_chunks(layout, workers, {}, None)
    after_loss = place_chunks(layout, workers[1:], SITE_COUNTS, before_enrollment)

    for placement in (before_enrollment, after_loss):
        assert place_chunks(layout, placement.workers, SITE_COUNTS, placement) == placement


@pytest.mark.parametrize("share", [0.05, 0.25])
def test_slow_worker_owns_its_share_and_is_no_backup_or_mirror(share):
    layout, workers = build_layout(CHUNK_COUNTS), build_workers(6)
    previous = place_chunks(layout, workers[1:], SITE_COUNTS, None)

    placement = place_chunks(layout, workers, SITE_COUNTS, previous, shares={"0": share})

    loads = [sum(SITE_COUNTS[layout.chunks[i].block] for i in shard) for shard in placement.shards]
    assert 0.8 * share < loads[0] / loads[1] < 1.05 * share
    assert placement.backup_ids.keys() == set("012345")
    assert "0" not in placement.backup_ids.values()
    assert workers[0] not in map(placement.select_mirror, range(6))
    assert compute_imbalance(layout, place_chunks(layout, workers, SITE_COUNTS, placement)) < 1.02


def test_slow_one_of_two_machines_remains_the_backup():
    layout = build_layout(CHUNK_COUNTS)

    placement = place_chunks(layout, build_workers(2), SITE_COUNTS, None, shares={"0": 0.1})

    assert placement.backups == (1, 0)
