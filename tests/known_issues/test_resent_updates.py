"""After a void, the guard judges an accepted update again, against the round's later norms."""

import pytest

from tests.coordinator.test_norm_drift import create_block, find_refusals_after_void


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a void discards the acceptance")
def test_accepted_update_survives_a_void_after_the_median_has_fallen():
    block = create_block(4, idle_round_count=0)

    assert find_refusals_after_void(block, {3: 90, 0: 0.5, 1: 0.5, 2: 0.5}) == set()
