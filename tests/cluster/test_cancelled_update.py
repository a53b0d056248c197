"""`is_cancelled` ends the waits of `start_update` for the cluster, and never its encoding."""

import asyncio

import pytest

from blockfed import UpdateCancelledError
from blockfed.site import site as site_module
from tests.cluster.federation import TIMEOUT, add_noise


def start_cancelled_update(client):
    base = client.fetch_version(timeout=TIMEOUT)
    return client.start_update(
        base, add_noise(base, 0), {"fusion": 1}, timeout=TIMEOUT, is_cancelled=lambda: True
    )


def test_cancellation_ends_the_wait_for_masking_parameters(federation, monkeypatch):
    (client,) = federation.add_clients(1)
    monkeypatch.setattr(site_module, "fetch_masking_parameters", lambda *_: asyncio.Event().wait())

    with pytest.raises(UpdateCancelledError):
        start_cancelled_update(client)

    assert not client.pending_submissions
    assert not list((client.directory / "outbox").iterdir())


def test_update_that_needs_no_reply_is_stored_despite_a_cancellation(federation):
    (client,) = federation.add_clients(1)

    submission = start_cancelled_update(client)

    assert (client.directory / "outbox" / f"{submission.update_id}.json").exists()
