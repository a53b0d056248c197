"""Reports each round's start and end, and makes replica-0 the first coordinator and Raft leader.

It runs in each measured process, of any release from 0.4.1.
"""

import asyncio
import contextlib
import json
import os
from pathlib import Path

from blockfed.server.metadata.etcd import EtcdStore
from blockfed.server.metadata.gateway import EtcdGateway
from blockfed.server.metadata.leadership import Election
from blockfed.server.metadata.messages import GatewayReply
from blockfed.server.metadata.store import StoreUnavailableError
from blockfed.simulation.collector import Collector
from blockfed.simulation.driver import Driver

DIRECTORY, HOST = Path(os.environ["FAULTY_ROUNDS_DIRECTORY"]), os.environ["FAULTY_ROUNDS_HOST"]
FIRST_LEADER = "replica-0"
acquire_leadership, enter_store = Election.acquire_leadership, EtcdStore.__aenter__
broadcast_start, evaluate_round = Collector.broadcast_start, Driver._evaluate_round


def write_event(name, content):
    (temporary := DIRECTORY / f"{name}.partial").write_text(content)
    temporary.rename(DIRECTORY / name)


async def acquire_in_order(self, **options):
    while HOST != FIRST_LEADER and not (DIRECTORY / "started").exists():
        await asyncio.sleep(0.1)
    return await acquire_leadership(self, **options)


async def move_raft_leader(store):
    gateway = EtcdGateway(store._session, store._endpoints[0])
    while HOST != FIRST_LEADER and not (DIRECTORY / "end-1").exists():
        await asyncio.sleep(0.5)
        with contextlib.suppress(StoreUnavailableError, KeyError):
            ids = {member.name: member.member_id for member in await gateway.list_members()}
            if (await gateway.get_status()).leader_id == ids[HOST]:
                request = {"targetID": str(ids[FIRST_LEADER])}
                await gateway._post_request(
                    "maintenance/transfer-leadership", request, GatewayReply
                )


async def enter_and_move_leader(self):
    store = await enter_store(self)
    self._move_task = asyncio.create_task(move_raft_leader(self))
    return store


def broadcast_and_report(self, start):
    write_event(f"start-{start.number}", json.dumps(start.start_at))
    broadcast_start(self, start)


async def evaluate_and_report(self, committed):
    report = await evaluate_round(self, committed)
    event = {"report": json.loads(report.encode()), "errors": self._errors}
    write_event(f"end-{report.version_number}", json.dumps(event))
    return report


Election.acquire_leadership, EtcdStore.__aenter__ = acquire_in_order, enter_and_move_leader
Collector.broadcast_start, Driver._evaluate_round = broadcast_and_report, evaluate_and_report
