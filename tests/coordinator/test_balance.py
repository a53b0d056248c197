import pytest

from blockfed.server.coordinator.workers.balance import Balancer
from blockfed.server.coordinator.workers.placement import place_chunks
from tests.coordinator.test_placement import CHUNK_COUNTS, SITE_COUNTS, build_layout, build_workers

LAYOUT = build_layout(CHUNK_COUNTS)
WORKERS = [w.replace(machine=f"machine-{index}") for index, w in enumerate(build_workers(4))]


def measure_weights(
    megabytes_per_second, workers=WORKERS, megabytes=12_000, idle_seconds=3, old_weights=None
):
    """Serve `megabytes` from each worker at its rate, with one report in each second."""
    balancer = Balancer(place_chunks(LAYOUT, workers, SITE_COUNTS, None, old_weights), now=0)
    last_second = megabytes // min(megabytes_per_second)
    for second in range(1, last_second + 1):
        for worker, rate in zip(workers, megabytes_per_second, strict=True):
            size = rate * 10**6 if second * rate <= megabytes else 0
            balancer.record_served_bytes(worker.worker_id, size, second)
    weights = balancer.take_weights(last_second + idle_seconds)
    return weights and [weights[worker.worker_id] for worker in workers]


def test_weights_follow_the_speeds_and_keep_their_sum():
    assert measure_weights([240, 300, 300, 360]) == pytest.approx([0.8, 1, 1, 1.2])


def test_later_measurement_moves_the_weights_halfway():
    old_weights = {worker.worker_id: 1 for worker in WORKERS}

    weights = measure_weights([225, 300, 300, 375], old_weights=old_weights)

    assert weights == pytest.approx([0.875, 1, 1, 1.125])


def test_weights_stay_near_the_median():
    assert measure_weights([40, 400, 400, 800]) == pytest.approx([8 / 15, 16 / 15, 16 / 15, 4 / 3])


@pytest.mark.parametrize(
    ("rates", "options"),
    [
        pytest.param([300, 300, 310, 320], {}, id="balanced"),
        pytest.param([20, 30, 30, 40], {}, id="limited_by_links"),
        pytest.param([200, 300, 300, 400], {"megabytes": 1200}, id="short_download"),
        pytest.param([200, 300, 300, 400], {"idle_seconds": 1}, id="still_serving"),
        pytest.param(
            [200, 300, 300, 400],
            {"workers": [worker.replace(machine="only") for worker in WORKERS]},
            id="one_machine",
        ),
    ],
)
def test_placement_stays(rates, options):
    assert measure_weights(rates, **options) is None


def test_measured_weights_outlast_the_loss_of_a_worker():
    weights = {w.worker_id: weight for w, weight in zip(WORKERS, [1, 2, 1, 1], strict=True)}
    measured = place_chunks(LAYOUT, WORKERS, SITE_COUNTS, None, weights)

    shards = place_chunks(LAYOUT, WORKERS[:3], SITE_COUNTS, measured).shards

    assert len(shards[1]) == pytest.approx(len(shards[0]) + len(shards[2]), rel=0.1)


@pytest.mark.parametrize(("served_rate", "expected_rate"), [(300e6, 600e6), (20e6, 200e6)])
def test_ingest_estimate_follows_the_serving_rate_and_outlasts_a_placement(
    served_rate, expected_rate
):
    balancer = Balancer(place_chunks(LAYOUT, WORKERS, SITE_COUNTS, None, None), now=0)
    for second in range(1, 11):
        for worker in WORKERS:
            balancer.record_served_bytes(worker.worker_id, int(served_rate), second)
    balancer.take_weights(20)
    halved = Balancer(place_chunks(LAYOUT, WORKERS[:2], SITE_COUNTS, None, None), 20, balancer)

    assert balancer.ingest_bytes_per_second == pytest.approx(expected_rate)
    assert halved.ingest_bytes_per_second == pytest.approx(expected_rate / 2)
