import asyncio
from types import SimpleNamespace

import numpy as np

from blockfed.codec.kernels import encode_values
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.manifest import VersionId
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import (
    Declaration,
    GrantClaims,
    Routing,
    UpdateStatus,
    UploadPlan,
)
from blockfed.security.grants import sign_grant
from blockfed.site.submission.upload import UpdateSender
from blockfed.transport.leader import LeaderClient
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS

SILENT, REPLACEMENT, REPLICA = (Address(node=name, host=name, port=1) for name in "abc")


class ReplacingNetwork:
    """The first plan names a worker that never answers, and every later one its replacement."""

    def __init__(self):
        self.receivers = []

    async def call(self, address, endpoint, request, timeout):
        if request.completion:
            return UpdateStatus(state="accepted")
        claims = GrantClaims(upload_id=(1, 1), site="site", declaration=request.declaration)
        grant = sign_grant(claims, "key")
        routing = Routing(addresses=(REPLACEMENT if self.receivers else SILENT,), owners=(0,))
        return UpdateStatus(
            state="uploading", plan=UploadPlan(grant=grant, routing=routing, is_resumed=False)
        )

    async def upload(self, address, endpoint, request, frames, timeout):
        self.receivers.append(address)
        if address == SILENT:
            await asyncio.Event().wait()
        async for _ in frames:
            pass


def test_stalled_upload_follows_a_new_plan_before_its_transfer_times_out():
    config = parse_config('name = "x"\nblocks = [{ name = "all", tensors = ["*"] }]')
    layout = Layout(build_schema(config, {"weight": TensorHeader(dtype="F32", shape=(4,))}))
    base = VersionId(number=0, digest="0" * 64)
    source = SimpleNamespace(
        declaration=Declaration(update_id="0" * 32, base=base, example_counts={"all": 1}),
        read_payload=lambda c: asyncio.sleep(0, encode_values(np.zeros(c.value_count, np.float32))),
    )
    network = ReplacingNetwork()
    sender = UpdateSender(LeaderClient(network, [REPLICA]), layout, source)

    asyncio.run(asyncio.wait_for(sender.wait_until_accepted(), TRANSFER_TIMEOUT_SECONDS))

    assert network.receivers == [SILENT, REPLACEMENT]
