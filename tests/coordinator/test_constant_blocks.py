"""A block of only constants has the same outcome with and without masking."""

import pytest

from blockfed.model.codec import Encoding
from blockfed.model.ledger import HoldReason
from tests.coordinator.test_guard import BLOCK, create_updates, run_round


@pytest.mark.parametrize("encoding", [Encoding.FLOAT32, Encoding.MASKED])
@pytest.mark.parametrize(
    ("site_count", "expected"), [(2, HoldReason.TOO_FEW_CONTRIBUTORS), (3, None)]
)
def test_block_of_constants_needs_only_its_contributors(encoding, site_count, expected):
    updates = [update.replace(encoding=encoding, norms={}) for update in create_updates(site_count)]

    _, ledger = run_round(updates)

    assert ledger.blocks[BLOCK.name].hold_reason == expected
