"""A site that has the previous manifest receives only what has changed."""

import base64
import zlib

import pytest

from blockfed.protocol.manifest_delta import apply_manifest_delta
from blockfed.protocol.sites import GET_VERSION, VersionOffer
from tests.deterministic.test_regressions import run_scenario


def test_sites_receive_exact_and_smaller_deltas():
    offers = []

    def record_offer(step, is_reply, _caller, _callee, message):
        if step == GET_VERSION.path and is_reply and isinstance(message, VersionOffer):
            offers.append(message)

    async def scenario(simulation):
        simulation.cluster.fabric.step_observers.append(record_offer)
        await simulation.wait_until(
            lambda: any(o.manifest_delta for o in offers), "a delta is sent"
        )

        offer, versions = next(o for o in offers if o.manifest_delta), simulation.auditor.versions
        record = next(record for record in versions if record.digest == offer.digest)
        parent = versions[record.manifest.number - 1]
        assert (
            apply_manifest_delta(offer.manifest_delta, parent.manifest_json) == record.manifest_json
        )
        assert offer.manifest_json is None
        assert len(offer.manifest_delta) < 0.75 * len(record.manifest_json)

    run_scenario(scenario)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        pytest.param(b"{}", "header", id="not_zlib"),
        pytest.param(zlib.compress(b"{}")[:-1], "truncated", id="truncated"),
        pytest.param(zlib.compress(b"\x007"), "out of range", id="unknown_digest"),
    ],
)
def test_invalid_delta_is_refused(content, message):
    with pytest.raises(ValueError, match=message):
        apply_manifest_delta(base64.b64encode(content).decode(), "{}")
