"""The choice among the allowed upload encodings."""

import asyncio
from unittest import mock

import pytest

from blockfed.model.codec import Encoding
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rounds import RoundStatus
from blockfed.site.rounds import RoundInfo, UploadTimer
from blockfed.site.updates import precision
from blockfed.site.updates.precision import PrecisionSelector, RateSample, select_precision

SIZES = {Encoding.FLOAT32: 750_000_000, Encoding.INT8: 284_000_000, Encoding.INT4: 146_000_000}
SLOW_SAMPLE = RateSample(2_500_000, 2)  # these sizes take 600 s, 227 s and 117 s
STATUS = RoundStatus.model_construct(
    latest_version=0, seconds_to_deadline=600, duration_seconds=600, is_paused=False
)


@pytest.mark.parametrize(
    ("seconds_to_deadline", "expected"),
    [(800, "float32"), (600, "int8"), (280, "int8"), (270, "int4"), (100, "int8"), (-400, "int4")],
)
def test_selection_meets_the_earliest_possible_deadline(seconds_to_deadline, expected):
    assert select_precision(SIZES, SLOW_SAMPLE, seconds_to_deadline, 600) == expected


def build_selector(status=STATUS):
    leader = mock.AsyncMock(poll_seconds=5, replicas=["a", "b"])
    leader.call.return_value = status
    leader.regions.list_local_replica_names = tuple
    return PrecisionSelector(leader), leader


def test_paused_round_has_no_deadline():
    selector, _ = build_selector(STATUS.replace(is_paused=True))
    selector.sample = SLOW_SAMPLE

    assert asyncio.run(selector.select_precision(SIZES)) == "float32"


def test_last_selection_is_repeated_without_a_leader(monkeypatch):
    async def wait_forever(*_):
        await asyncio.Future()

    monkeypatch.setattr(precision, "ROUND_INFO_TIMEOUT_SECONDS", 0.05)
    selector, leader = build_selector()
    selector.sample = SLOW_SAMPLE
    assert asyncio.run(selector.select_precision(SIZES)) == "int8"
    leader.call.side_effect = wait_forever

    assert asyncio.run(selector.select_precision(SIZES)) == "int8"
    leader.network.upload.assert_not_called()


def test_failed_probes_leave_the_most_exact_encoding():
    selector, leader = build_selector()
    leader.network.upload.side_effect = RequestError(ErrorCode.UNREACHABLE, "no route")

    assert asyncio.run(selector.select_precision(SIZES)) == "float32"
    assert {call.args[0] for call in leader.network.upload.call_args_list} == {"a", "b"}


@pytest.mark.parametrize(("seconds", "expected_seconds"), [(30, 150), (90, 180), (120, 120)])
def test_timer_reserves_time_for_a_more_exact_encoding(seconds, expected_seconds):
    timer, info = UploadTimer(0), mock.Mock(RoundInfo, status=STATUS, seconds_to_deadline=600)

    timer.record_upload(seconds, info, (5, 2))

    assert timer.compute_seconds_left(info, 0) == 600 - 1.5 * expected_seconds - 10
