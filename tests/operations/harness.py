"""A small real cluster, and the command line as a user runs it."""

import asyncio
import os
import secrets
from contextlib import contextmanager

import numpy as np

from blockfed.client.connection import open_network
from blockfed.protocol.errors import RequestError
from blockfed.protocol.sites import SUBMIT_UPDATE, Declaration, SubmitRequest, UpdateState
from blockfed.server.deployment.federation import Federation
from blockfed.storage.records import read_record
from blockfed.testing import LocalCluster
from blockfed.transport.leader import LeaderClient
from tests.support import run_blockfed, write_init_inputs

CONFIG = """
name = "tuvara"
[rounds]
duration_seconds = 3600
min_contributors = 1
close_when_complete = {close_when_complete}
[cluster]
chunk_bytes = {chunk_bytes}
batch_delay_seconds = 0.05
upload_stall_seconds = 3
[[blocks]]
name = "trunk"
tensors = ["trunk"]
[[blocks]]
name = "encoder.report"
tensors = ["report"]
modalities = ["report"]
[[blocks]]
name = "encoder.xray"
tensors = ["xray"]
modalities = ["xray"]
"""


@contextmanager
def start_cluster(directory, *, element_count=4096, close_when_complete=False, **options):
    config = CONFIG.format(
        close_when_complete=str(close_when_complete).lower(), chunk_bytes=element_count
    )
    tensors = {name: np.zeros(element_count, np.float32) for name in ("trunk", "report", "xray")}
    paths = *write_init_inputs(directory, config, tensors), directory / "cluster"
    with LocalCluster(*paths, **{"worker_count": 2, "partitionable": False, **options}) as cluster:
        yield cluster


def run_command(cluster, *arguments, expected_status=0, environment=None):
    """Return the command's standard output and standard error, joined."""
    result = run_blockfed(*arguments, cwd=cluster.directory, env=os.environ | (environment or {}))
    output = result.stdout + result.stderr
    assert result.returncode == expected_status, output
    return output


def submit_delta(client, delta, block="trunk", tensor="trunk"):
    base = client.fetch_version(timeout=30)
    return client.submit_update(
        base, {tensor: base.tensors[tensor] + delta}, {block: 1}, timeout=30
    )


def run_as(directory, function):
    """Return the result of `await function(leader_client)` with the identity in `directory`."""

    async def run():
        network, connection = open_network(directory)
        async with network, asyncio.timeout(120):
            return await function(LeaderClient(network, connection.replicas))

    return asyncio.run(run())


def get_layout(cluster):
    return read_record(cluster.federation_directory / "federation.json", Federation).layout


def build_declaration(base, block="trunk"):
    return Declaration(update_id=secrets.token_hex(16), base=base, example_counts={block: 1})


async def request_plan(leader, declaration, **fields):
    request = SubmitRequest(declaration=declaration, wait_while=(UpdateState.WAITING,), **fields)
    while (plan := (await leader.call(SUBMIT_UPDATE, request)).plan) is None:
        pass
    return plan


async def capture_error(awaitable):
    try:
        await awaitable
    except RequestError as error:
        return error
    return None


async def generate_frames(frames=()):
    for frame in frames:
        yield frame
