"""The second maskings that sites of release 0.3.1 stored after a change of the weight capacity."""

import asyncio
import shutil
import subprocess
import sys
import threading
from contextlib import ExitStack
from unittest import mock

import numpy as np
import pytest

from blockfed import Client
from blockfed.operator.masks import MaskAdministrator
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.protocol.mask_administration import MaskSite
from blockfed.site.submission.delivery import UpdateDelivery
from blockfed.site.submission.outbox import Outbox
from blockfed.testing import LocalCluster
from tests.compatibility.previous_release import write_previous_release
from tests.compatibility.programs import TIMEOUT
from tests.support import wait_until, write_init_inputs

CONFIG = """
name = "fallback"
rounds = { duration_seconds = 3600 }
cluster = { chunk_bytes = 4096, batch_delay_seconds = 0.02 }
blocks = [{ name = "shared", tensors = ["*"] }]
secure_aggregation = { enabled = true }
"""
OLD_SITE = """
import contextlib, sys
from unittest import mock
from blockfed import Client
from blockfed.site.upload import UpdateSender

UpdateSender.wait_until_accepted = mock.Mock(side_effect=OSError("no link"))
for directory, delta in zip(sys.argv[1::2], sys.argv[2::2]):
    client = Client(directory)
    base = client.fetch_version()
    with contextlib.suppress(OSError):
        trained = {"weight": base.tensors["weight"] + float(delta)}
        client.submit_update(base, trained, {"shared": 100})
    client.close(persist=False)
"""
OLD_NAMES = ("in-time", "shared-directory", "retried", "promoted", "lost")
NEW_NAMES = ("first", "second", "waiting")
DELTAS = {name: 0.25 + 2.0**-n for n, name in enumerate(NEW_NAMES + OLD_NAMES, start=2)}


def build_update(base, name):
    return base, {"weight": base.tensors["weight"] + DELTAS[name]}, {"shared": 100}


def open_stopped_client(stack, directory):
    """Return a client, its resumed submission, and the event that lets it send."""
    may_send, is_waiting = threading.Event(), threading.Event()

    async def wait_for_event(*_):
        is_waiting.set()
        await asyncio.to_thread(may_send.wait, TIMEOUT)

    with mock.patch.object(UpdateDelivery, "_wait_for_lower_bases", wait_for_event):
        client = stack.enter_context(Client(directory))
        stack.callback(may_send.set)
        assert is_waiting.wait(TIMEOUT)
    return client, *client.pending_submissions, may_send


def retry_during_promotion(stack, directory, base_id):
    """The stored update is sent only after the retry has begun."""
    client, submission, may_send = open_stopped_client(stack, directory)
    wait_for_fallbacks = UpdateDelivery.wait_for_fallbacks

    async def send_before_encoding(delivery):
        may_send.set()
        await wait_for_fallbacks(delivery)
        assert submission.update_id != first_id

    first_id = submission.update_id
    with mock.patch.object(UpdateDelivery, "wait_for_fallbacks", send_before_encoding):
        update = build_update(client.reopen_version(base_id), directory.name)
        return submission, client.submit_update(*update, timeout=TIMEOUT)


def test_each_update_counts_once_across_the_upgrade(tmp_path, tmp_path_factory, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(write_previous_release(tmp_path_factory.mktemp("source"))))
    inputs = write_init_inputs(tmp_path, CONFIG, {"weight": np.zeros(5000, np.float32)})
    with LocalCluster(*inputs, tmp_path, 1, 1) as cluster, ExitStack() as stack:
        operator, directories = cluster.operator, {n: cluster.enroll_site(n) for n in DELTAS}
        clients = {n: stack.enter_context(Client(directories[n])) for n in NEW_NAMES}
        bases = {name: client.fetch_version(timeout=TIMEOUT) for name, client in clients.items()}

        def list_releases():
            return [r and r.release for r in operator.get_status(TIMEOUT).replicas.values()]

        def commit_values():
            number = cluster.close_round(TIMEOUT)
            return clients["first"].fetch_version(number, timeout=TIMEOUT).tensors["weight"].copy()

        # Current sites, on servers of 0.3.1.
        assert list_releases() == ["0.3.1"]
        for name in ("first", "second"):
            clients[name].submit_update(*build_update(bases[name], name), timeout=TIMEOUT)
        with MaskAdministrator(cluster.mask_service_directory) as administrator:
            site = MaskSite(name="large", signing_key="0" * 64, weight_limit=8192)
            administrator.add_sites([site], TIMEOUT)
        waiting = clients["waiting"].start_update(*build_update(bases["waiting"], "waiting"))
        arguments = [str(item) for name in OLD_NAMES for item in (directories[name], DELTAS[name])]
        command = [sys.executable, "-P", "-c", OLD_SITE, *arguments]
        subprocess.run(command, timeout=TIMEOUT, check=True)
        assert len(list(tmp_path.glob("sites/*/fallback-outbox/*.json"))) == len(OLD_NAMES)
        Client(directories["in-time"]).close(timeout=TIMEOUT)
        wait_until(lambda: operator.get_status(TIMEOUT).update_counts.get("accepted") == 3, TIMEOUT)
        first_values = commit_values()
        expected = np.mean([DELTAS[name] for name in ("first", "second", "in-time")])
        np.testing.assert_allclose(first_values, expected, rtol=1e-6)

        monkeypatch.undo()
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.start()
        cluster.wait_until_ready()
        assert list_releases() != ["0.3.1"]

        _, submission, may_send = open_stopped_client(stack, directories["in-time"])
        may_send.set()
        assert submission.wait(TIMEOUT).version_number == 1

        # A crash between the promotion and the removal of the first masking.
        outbox = Outbox(directories["promoted"] / "outbox")
        (entry,) = outbox.load_entries()
        assert outbox.promote_fallback(entry).record == outbox.promote_fallback(entry).record
        stack.enter_context(Client(directories["promoted"]))

        shutil.rmtree(directories["lost"] / "fallback-outbox")
        client, submission, may_send = open_stopped_client(stack, directories["lost"])
        may_send.set()
        with pytest.raises(UpdateRefusedError, match="weight_capacity"):
            submission.wait(TIMEOUT)
        base_id = bases["first"].id
        client.submit_update(*build_update(client.reopen_version(base_id), "lost"), timeout=TIMEOUT)

        resumed, retry = retry_during_promotion(stack, directories["retried"], base_id)
        _, stopped, may_send = open_stopped_client(stack, directories["shared-directory"])
        stack.enter_context(Client(directories["shared-directory"]))
        wait_until(lambda: operator.get_status(TIMEOUT).update_counts.get("accepted") == 5, TIMEOUT)

        weights = dict.fromkeys(("waiting", *OLD_NAMES[1:]), 1) | {"lost": 2**-0.5}  # staleness 1
        expected = np.average([DELTAS[name] for name in weights], weights=list(weights.values()))
        np.testing.assert_allclose(commit_values() - first_values, expected, rtol=1e-6)
        wait_until(lambda: not list(tmp_path.glob("sites/*/*outbox/*.[jc]*")), TIMEOUT)
        may_send.set()
        counted_ids = {u.update_id for u in operator.get_record(2, TIMEOUT).ledger.updates}
        for submission in (waiting, resumed, retry, stopped):
            assert submission.wait(TIMEOUT).version_number == 2
            assert submission.update_id in counted_ids
