import asyncio
import socket
import time

import pytest

from blockfed.concurrency import run_until_first
from blockfed.model.record import compute_digest
from blockfed.simulation.collector import Collector
from blockfed.simulation.control import (
    CLOCK_PROBE_COUNT,
    ClockReading,
    Hello,
    ProcessReport,
    SimulationError,
    measure_driver_clock,
    open_local_channel,
)
from blockfed.simulation.workload import load_workload

WORKLOAD = load_workload("single-block")
DIGEST = compute_digest(WORKLOAD.encode())


async def open_channels():
    return [await open_local_channel(end, "the peer") for end in socket.socketpair()]


def test_driver_clock_cancels_skew_despite_delayed_replies():
    async def measure_skew():
        driver_channel, site_channel = await open_channels()
        measurement = asyncio.create_task(measure_driver_clock(site_channel))
        for index in range(CLOCK_PROBE_COUNT):
            await driver_channel.receive_message(ClockReading)
            await asyncio.sleep(0.4 if index in (0, CLOCK_PROBE_COUNT - 1) else 0)
            driver_channel.send_message(ClockReading(time=time.monotonic() + 3600))
        return (await measurement).get_time() - time.monotonic()

    assert asyncio.run(measure_skew()) == pytest.approx(3600, abs=0.05)


@pytest.mark.parametrize(
    ("second_report", "expected_message"),
    [
        (ProcessReport(hello=Hello(workload_digest="0" * 64, site_indexes=(1,))), "different"),
        (ProcessReport(hello=Hello(workload_digest=DIGEST, site_indexes=(0,))), "runs site 0"),
        (ProcessReport(error="forbidden"), "the peer: forbidden"),
        (ClockReading(time=0), "invalid message"),
        (None, "closed the connection"),
    ],
    ids=["other_workload", "same_shard", "site_error", "other_message", "lost_process"],
)
def test_faulty_site_process_stops_the_run(second_report, expected_message):
    async def collect_reports():
        collector = Collector(WORKLOAD)
        driver_channel, site_channel = await open_channels()
        collector.add_channel(driver_channel)
        await measure_driver_clock(site_channel)
        site_channel.send_message(
            ProcessReport(hello=Hello(workload_digest=DIGEST, site_indexes=(0,)))
        )
        if second_report:
            site_channel.send_message(second_report)
        site_channel.close()
        await run_until_first(collector.raise_first_error(), asyncio.sleep(30))

    with pytest.raises(SimulationError, match=expected_message):
        asyncio.run(collect_reports())
