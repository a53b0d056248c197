"""The second maskings that sites of release 0.3.1 stored after a change of the weight capacity."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import threading
from contextlib import ExitStack
from unittest import mock

import numpy as np
import pytest

from blockfed import Client, Operator
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.server.cluster.process import NodeProcess
from blockfed.site.submission.delivery import UpdateDelivery
from blockfed.site.submission.outbox import Outbox
from tests.compatibility.previous_release import COMMIT_031, write_previous_release
from tests.compatibility.programs import TIMEOUT
from tests.support import wait_until, write_init_inputs

CONFIG = """
name = "fallback"
rounds = { duration_seconds = 3600 }
cluster = { chunk_bytes = 4096, batch_delay_seconds = 0.02 }
blocks = [{ name = "shared", tensors = ["*"] }]
secure_aggregation = { enabled = true }
"""
OLD_FEDERATION = """
import contextlib, json, pathlib, sys
from unittest import mock
from blockfed import Client, Operator
from blockfed.server.cluster.process import NodeProcess
from blockfed.operator.masks import MaskAdministrator
from blockfed.protocol.mask_administration import MaskSite
from blockfed.site.upload import UpdateSender
from blockfed.testing import LocalCluster

config_path, model_path, root, deltas = *map(pathlib.Path, sys.argv[1:4]), json.loads(sys.argv[4])
with LocalCluster(config_path, model_path, root, 1, 1, partitionable=False) as cluster:
    clients = {name: Client(cluster.enroll_site(name)) for name in deltas}

    def submit_delta(name):
        base = (client := clients.pop(name)).fetch_version()
        with contextlib.suppress(OSError):
            trained = {"weight": base.tensors["weight"] + deltas[name]}
            client.submit_update(base, trained, {"shared": 100})
        client.close(persist=False)

    submit_delta("first")
    submit_delta("second")
    with MaskAdministrator(cluster.mask_service_directory) as administrator:
        administrator.add_sites([MaskSite(name="large", signing_key="0" * 64, weight_limit=8192)])
    with mock.patch.object(UpdateSender, "wait_until_accepted", side_effect=OSError("no link")):
        for name in list(clients):
            submit_delta(name)
    assert len(list(root.glob("sites/*/fallback-outbox/*.json"))) == len(deltas) - 2
    Client(root / "sites" / "in-time").close()
    while cluster.operator.get_status().update_counts.get("accepted") != 3:
        pass
    cluster.close_round()
    for node in (*cluster.nodes, *cluster.mask_nodes):
        node.kill()
    print("stopped", flush=True)
    sys.stdin.read()  # the cluster reserves the nodes' ports
"""
OLD_NAMES = ("in-time", "shared-directory", "retried", "promoted", "lost")
COUNTED_NAMES = ("first", "second")
DELTAS = {name: 0.25 + 2.0**-n for n, name in enumerate(COUNTED_NAMES + OLD_NAMES, start=2)}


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


def test_each_update_counts_once_across_the_upgrade(tmp_path, tmp_path_factory):
    source = write_previous_release(tmp_path_factory.mktemp("source"), COMMIT_031)
    inputs = write_init_inputs(tmp_path, CONFIG, {"weight": np.zeros(5000, np.float32)})
    directory, directories = tmp_path / "federation", {n: tmp_path / "sites" / n for n in DELTAS}
    with ExitStack() as stack:
        old_federation = subprocess.Popen(
            [sys.executable, "-P", "-c", OLD_FEDERATION, *inputs, tmp_path, json.dumps(DELTAS)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": str(source)},
        )
        assert stack.enter_context(old_federation).stdout.readline() == b"stopped\n"
        for path in [*directory.glob("nodes/*"), *directory.glob("mask-service/nodes/*")]:
            role = path.name.partition("-")[0]
            command = ["masks", "node"] if role == "mask" else [role]
            stack.callback((node := NodeProcess([*command, str(path)], path / "log.txt")).kill)
            node.start()
        operator = stack.enter_context(Operator(directory))
        reader = stack.enter_context(Client(directories["first"]))
        stack.enter_context(Client(directories["second"]))  # it removes its committed update
        base_id = reader.fetch_version(0, timeout=TIMEOUT).id
        first_values = reader.fetch_version(1, timeout=TIMEOUT).tensors["weight"].copy()
        expected = np.mean([DELTAS[name] for name in ("first", "second", "in-time")])
        np.testing.assert_allclose(first_values, expected, rtol=1e-6)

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
        client.submit_update(*build_update(client.reopen_version(base_id), "lost"), timeout=TIMEOUT)

        resumed, retry = retry_during_promotion(stack, directories["retried"], base_id)
        _, stopped, may_send = open_stopped_client(stack, directories["shared-directory"])
        stack.enter_context(Client(directories["shared-directory"]))
        wait_until(lambda: operator.get_status(TIMEOUT).update_counts.get("accepted") == 4, TIMEOUT)

        weights = dict.fromkeys(OLD_NAMES[1:], 1) | {"lost": 2**-0.5}  # staleness 1
        expected = np.average([DELTAS[name] for name in weights], weights=list(weights.values()))
        values = reader.fetch_version(operator.close_round(TIMEOUT), timeout=TIMEOUT).tensors[
            "weight"
        ]
        np.testing.assert_allclose(values - first_values, expected, rtol=1e-6)
        wait_until(lambda: not list(tmp_path.glob("sites/*/*outbox/*.[jc]*")), TIMEOUT)
        may_send.set()
        counted_ids = {u.update_id for u in operator.get_record(2, TIMEOUT).ledger.updates}
        for submission in (resumed, retry, stopped):
            assert submission.wait(TIMEOUT).version_number == 2
            assert submission.update_id in counted_ids
