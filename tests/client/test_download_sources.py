import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from blockfed.client.fetch import Profile, VersionFetcher
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.manifest import BlockEntry, Manifest, StoredChunk
from blockfed.model.record import compute_digest
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.rpc import Address, FrameHeader
from blockfed.protocol.sites import Routing, VersionOffer
from blockfed.simulation.sinks import DigestSink
from blockfed.transport.leader import LeaderClient
from blockfed.transport.transfers import TRANSFER_TIMEOUT_SECONDS

WORKER, REPLICA = (Address(node=name, host=name, port=1) for name in "ab")
PAYLOAD = memoryview(bytes(16))
DIGEST = compute_digest(PAYLOAD)


class FailingOnceNetwork:
    """The first download lasts longer than the transfer timeout, and then raises `error`."""

    def __init__(self, manifest, error):
        self.sources = []
        self._manifest_json = manifest.encode().decode()
        self._error = error

    async def call(self, address, endpoint, request, timeout):
        return VersionOffer(
            digest=compute_digest(self._manifest_json.encode()),
            manifest_json=self._manifest_json,
            routing=Routing(addresses=(WORKER,), owners=(0,)),
            modalities=(),
        )

    @asynccontextmanager
    async def download(self, address, endpoint, request, timeout):
        self.sources.append(address)
        if len(self.sources) == 1:
            loop = asyncio.get_running_loop()
            get_time = loop.time
            loop.time = lambda: get_time() + 2 * TRANSFER_TIMEOUT_SECONDS
            raise self._error
        headers = [None, FrameHeader(0, len(PAYLOAD))]
        yield SimpleNamespace(
            read_header=lambda: asyncio.sleep(0, headers.pop()),
            read_payload=lambda: asyncio.sleep(0, PAYLOAD),
        )


@pytest.mark.parametrize(
    ("error_type", "expected_source"), [(RequestError, WORKER), (RequestTimeoutError, REPLICA)]
)
def test_only_a_timeout_moves_a_long_download_to_the_replicas(error_type, expected_source):
    config = parse_config('name = "x"\nblocks = [{ name = "all", tensors = ["*"] }]')
    layout = Layout(build_schema(config, {"weight": TensorHeader(dtype="F32", shape=(4,))}))
    entry = BlockEntry(revision=0, contributor_count=0, chunks=(StoredChunk(digest=DIGEST),))
    manifest = Manifest(
        number=0,
        parent_digest=None,
        schema_digest=DIGEST,
        ledger_digest=DIGEST,
        created_at=0,
        blocks={"all": entry},
    )
    network = FailingOnceNetwork(manifest, error_type(ErrorCode.UNREACHABLE, "failed"))
    fetcher = VersionFetcher(LeaderClient(network, [REPLICA]), Profile(layout, DIGEST, ()))
    held_entry = entry.replace(chunks=(StoredChunk(digest="0" * 64),))
    sink = DigestSink(layout, manifest.replace(blocks={"all": held_entry}), ["all"], None)

    asyncio.run(fetcher.fetch_version(sink, ["all"]))

    assert network.sources == [WORKER, expected_source]
