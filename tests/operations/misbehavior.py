"""Ways in which one enrolled site can misuse the protocol. Each runs until it is cancelled."""

import asyncio
import secrets
from contextlib import suppress
from types import SimpleNamespace

from blockfed.client.fetch import fetch_profile
from blockfed.concurrency import run_all
from blockfed.model.manifest import Manifest, VersionId
from blockfed.model.record import compute_digest
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Frame
from blockfed.protocol.sites import (
    GET_VERSION,
    READ_CHUNKS,
    STAGE_CHUNKS,
    SUBMIT_UPDATE,
    ChunkRequest,
    Completion,
    SubmitRequest,
    VersionRequest,
)
from tests.operations.harness import build_declaration, generate_frames, request_plan

PARALLEL_REQUEST_COUNT = 16


class Misbehavior:
    @classmethod
    async def create(cls, leader):
        self = cls()
        self.leader, self.network = leader, leader.network
        offer = await leader.call(GET_VERSION, VersionRequest())
        self.manifest, self.workers = Manifest.decode(offer.manifest_json), offer.routing.addresses
        digest = compute_digest(offer.manifest_json.encode())
        self.base = VersionId(number=self.manifest.number, digest=digest)
        self.chunks = (await fetch_profile(leader)).layout.blocks["trunk"].chunks
        self.declaration = build_declaration(self.base)
        return self

    async def repeat_action(self, action, task_count=1):
        async def run():
            while True:
                with suppress(RequestError):
                    await action()

        await run_all(run() for _ in range(task_count))

    async def stage_chunk(self, plan, chunk, repetition_count=1):
        frames = generate_frames(
            [Frame(chunk.index, memoryview(bytes(chunk.size)))] * repetition_count
        )
        address = plan.routing.get_address(chunk.index)
        await self.network.upload(address, STAGE_CHUNKS, plan.grant, frames, 10)

    async def report_completion(self, plan):
        completion = Completion(upload_id=plan.grant.upload_id, checksum=1)
        request = SubmitRequest(
            declaration=self.declaration, completion=completion, wait_while=("complete",)
        )
        await self.leader.call(SUBMIT_UPDATE, request)

    async def trickle_chunks(self, **fields):
        async def stage_chunks():
            plan = await request_plan(self.leader, self.declaration, **fields)
            for chunk in self.chunks:
                await self.stage_chunk(plan, chunk)
                await asyncio.sleep(2)

        await self.repeat_action(stage_chunks)

    async def claim_slow_link(self):
        await self.trickle_chunks(upload_bytes_per_second=1e-300)

    async def claim_fast_link(self):
        await self.trickle_chunks(upload_bytes_per_second=1e300)

    async def repeat_false_completion(self):
        async def complete_upload():
            await self.report_completion(await request_plan(self.leader, self.declaration))

        await self.repeat_action(complete_upload)

    async def repeat_wrong_checksum(self):
        async def upload():
            plan = await request_plan(self.leader, self.declaration)
            for chunk in self.chunks:
                await self.stage_chunk(plan, chunk)
            await self.report_completion(plan)

        await self.repeat_action(upload)

    async def report_workers_unreachable(self):
        request = SubmitRequest(declaration=self.declaration, unreachable_workers=self.workers[:1])
        await self.repeat_action(lambda: self.leader.call(SUBMIT_UPDATE, request))

    async def collect_refusals(self):
        def declare_update():
            request = SubmitRequest(declaration=build_declaration(self.base, "absent"))
            return self.leader.call(SUBMIT_UPDATE, request)

        await self.repeat_action(declare_update, PARALLEL_REQUEST_COUNT)

    async def read_digests(self, digests):
        request = ChunkRequest(digests=digests)

        async def read_chunks():
            address = secrets.choice([*self.workers, *self.leader.replicas])
            async with self.network.download(address, READ_CHUNKS, request, 60) as frames:
                while await frames.read_header():
                    pass

        await self.repeat_action(read_chunks, PARALLEL_REQUEST_COUNT)

    async def read_random_digests(self):
        await self.read_digests([secrets.token_hex(32) for _ in range(4096)])

    async def read_one_chunk_repeatedly(self):
        await self.read_digests([self.manifest.blocks["trunk"].chunks[0].digest] * 4096)

    async def send_invalid_digests(self, value_count):
        request = SimpleNamespace(encode=lambda: b'{"digests":[' + b"0," * value_count + b"0]}")

        async def send_request():
            address = secrets.choice([*self.workers, *self.leader.replicas])
            async with self.network.download(address, READ_CHUNKS, request, 60):
                pass

        await self.repeat_action(send_request, 4)

    async def send_large_invalid_messages(self):
        await self.send_invalid_digests(500_000)

    async def send_small_invalid_messages(self):
        await self.send_invalid_digests(9000)


BEHAVIOR_NAMES = [
    "trickle_chunks",
    "claim_slow_link",
    "claim_fast_link",
    "repeat_false_completion",
    "repeat_wrong_checksum",
    "report_workers_unreachable",
    "collect_refusals",
    "read_random_digests",
    "read_one_chunk_repeatedly",
    "send_large_invalid_messages",
    "send_small_invalid_messages",
]
