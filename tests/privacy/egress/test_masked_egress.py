"""Servers can neither replace a site's pinned mask service key nor lower its K."""

import numpy as np
import pytest

from blockfed import Client, DryRun, PolicyError
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.protocol.sites import GET_MASKING_PARAMETERS, GET_PROFILE
from blockfed.site.submission.egress import compute_payload_digest
from tests.privacy.egress import support
from tests.privacy.egress.conftest import Capture
from tests.privacy.egress.support import TIMEOUT, read_records, shift_tensors, submit_update

CONFIG = support.CONFIG.replace("contributors = 1", "contributors = 3")
CONFIG += "secure_aggregation = { enabled = true }"


@pytest.mark.parametrize(
    ("endpoint", "changes"),
    [(GET_MASKING_PARAMETERS, {"service_key": "a" * 64}), (GET_PROFILE, {"is_masked": False})],
)
def test_server_that_changes_the_key_receives_no_update(
    site, capture, monkeypatch, endpoint, changes
):
    support.intercept_replies(monkeypatch, endpoint, lambda reply: reply.replace(**changes))

    with Client(site) as client, pytest.raises(PolicyError, match="mask_service_key"):
        submit_update(client, {"head": 9})

    assert capture == Capture()


@pytest.mark.parametrize(("min_contributors", "expected_blocks"), [(3, ["head"]), (4, [])])
def test_server_with_a_lower_k_receives_no_sum(
    cluster, site, capture, min_contributors, expected_blocks
):
    path = site / "policy.toml"
    path.write_text(f"min_contributors = {min_contributors}\n{path.read_text()}")
    first, second = (cluster.enroll_site(f"{site.name}-{index}") for index in range(2))
    with Client(site) as client, Client(first) as first_peer, Client(second) as second_peer:
        base = client.fetch_version()
        preview = DryRun(site).preview_update(base, shift_tensors(base), {"head": 9})
        submission, *_ = (submit_update(c, {"head": 9}) for c in (client, first_peer, second_peer))
        cluster.close_round()

        assert submission.wait(TIMEOUT).counted_blocks == expected_blocks
        change = client.fetch_version().tensors["1.weight"] - base.tensors["1.weight"]
    np.testing.assert_allclose(change, 0.01 * len(expected_blocks), atol=1e-4)
    (record,), payloads = read_records(site), capture.payloads[submission.update_id]
    checksums = {index: compute_chunk_checksum(index, data) for index, data in payloads.items()}
    assert record.declaration == capture.declarations[submission.update_id]
    assert record.declaration not in [request.declaration for request in capture.unlogged_requests]
    assert record.payload_digest == compute_payload_digest(checksums)
    assert record.payload_bytes == preview.payload_bytes == sum(map(len, payloads.values()))
