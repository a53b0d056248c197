import sys
import time

import pytest

from blockfed.client.threads import BATCH_BYTES, THREAD_COUNT, map_chunks, short_switch_interval


@pytest.mark.parametrize("item_size", [1, BATCH_BYTES // 3, BATCH_BYTES])
def test_map_chunks_keeps_the_order(item_size):
    assert map_chunks(str, range(50), lambda _: item_size) == [str(item) for item in range(50)]


def test_map_chunks_reads_a_bounded_number_of_items_ahead():
    finished_items, lags = [], []

    def generate_items():
        for item in range(100):
            lags.append(item - len(finished_items))
            yield item

    def finish_item(item):
        time.sleep(0.002)
        finished_items.append(item)

    map_chunks(finish_item, generate_items(), lambda _: BATCH_BYTES)

    assert 1 < max(lags) <= THREAD_COUNT


def test_map_chunks_raises_the_error_of_a_thread():
    with pytest.raises(ZeroDivisionError):
        map_chunks(lambda item: 1 / item, range(-3, 1), lambda _: BATCH_BYTES)


def test_switch_interval_is_restored_after_the_last_transfer():
    original_interval = sys.getswitchinterval()
    with short_switch_interval:
        with short_switch_interval:
            pass
        assert sys.getswitchinterval() < original_interval

    assert sys.getswitchinterval() == pytest.approx(original_interval, abs=2e-6)
