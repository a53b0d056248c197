"""Threads that earlier tests have left must not disturb a simulation."""

import concurrent.futures
import os

import pytest

from tests.deterministic.blocking_client import simulate_client
from tests.deterministic.test_client_deadlines import CONFIG


def test_future_of_another_thread_does_not_run_the_scheduler():
    with (
        simulate_client(CONFIG) as (simulation, _),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        future, started_at = concurrent.futures.Future(), simulation.scheduler.now

        for wait in (future.exception, future.result):
            with pytest.raises(TimeoutError):
                pool.submit(wait, 0.01).result()

        assert simulation.scheduler.now == started_at


def test_file_access_of_another_thread_does_not_run_the_scheduler(tmp_path):
    with (
        simulate_client(CONFIG) as (simulation, _),
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        started_at = simulation.scheduler.now

        with simulation.stall_disk(5, blocks_loop=False):
            assert pool.submit(os.path.exists, tmp_path).result()

        assert simulation.scheduler.now == started_at
