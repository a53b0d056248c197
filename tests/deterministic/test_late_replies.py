"""A late reply or chunk never replaces what a site has received since."""

import asyncio

import numpy as np
import pytest

from blockfed.protocol import sites
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.site.site import Site
from blockfed.transport.download import ChunkDownloader
from blockfed.transport.leader import LeaderClient
from tests.deterministic.test_operator_commands import run_until_checked
from tests.deterministic.test_regressions import connect_operator


class DelayingClient(LeaderClient):
    """Withholds the first reply of `delayed_endpoint` until `released` is set."""

    def __init__(self, network, replicas, delayed_endpoint):
        super().__init__(network, replicas)
        self.delayed_endpoint, self.released = delayed_endpoint, asyncio.Event()

    async def call(self, endpoint, *arguments):
        reply = await super().call(endpoint, *arguments)
        if endpoint is self.delayed_endpoint:
            self.delayed_endpoint = None
            await self.released.wait()
        return reply


@pytest.mark.parametrize("endpoint", [sites.GET_PROFILE, sites.GET_VERSION], ids=lambda e: e.path)
def test_delayed_reply_does_not_restore_a_removed_encoding(endpoint):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        node, number = simulation.workload.sites[0].node, simulation.auditor.state.latest.number
        leader = DelayingClient(node.network, simulation.cluster.replica_addresses, endpoint)
        site = Site(node.disk.directory / "second", leader)
        delayed_fetch = node.loop.create_task(site.fetch_version(number=number))
        await simulation.wait_until(lambda: not leader.delayed_endpoint, "the reply is withheld")

        change = SettingsChange(values={"encodings.upload": "int8"})
        await connect_operator(simulation).call(CHANGE_SETTINGS, change)
        fetch = node.loop.create_task(site.fetch_version(after=number))
        await simulation.wait_until(fetch.done, "the site has a later version")
        leader.released.set()
        await simulation.wait_until(delayed_fetch.done, "the first fetch ends")

        assert "is below version" in str(delayed_fetch.exception())
        assert (await site.get_profile()).upload_encodings == ("int8",)

    run_until_checked(scenario)


def test_chunk_of_a_cancelled_stream_does_not_enter_the_next_version(monkeypatch):
    late_chunks = []

    async def scenario(simulation):
        class LateDownloader(ChunkDownloader):
            """Its first download fails, and delivers its chunks during the second one."""

            async def download_revisions(self, revisions, bases, store, **options):
                async def withhold_chunk(digest, payload):
                    late_chunks.append((store, digest, payload))

                if not late_chunks:
                    await super().download_revisions(revisions, bases, withhold_chunk, **options)
                    await simulation.wait_for_progress()
                    raise RequestError(ErrorCode.UNREACHABLE, "another stream has failed")
                for late_store, digest, payload in late_chunks:
                    await late_store(digest, payload)
                await super().download_revisions(revisions, bases, store, **options)

        await simulation.wait_for_progress()
        node = simulation.workload.sites[0].node
        leader = LeaderClient(node.network, simulation.cluster.replica_addresses)

        async def fetch_twice():
            with monkeypatch.context() as patch:
                patch.setattr("blockfed.client.fetch.ChunkDownloader", LateDownloader)
                version = await Site(node.disk.directory / "late", leader).fetch_version()
            site = Site(node.disk.directory / "reference", leader)
            expected = await site.fetch_version(number=version.number)
            np.testing.assert_equal(version.tensors, expected.tensors)

        fetch = node.loop.create_task(fetch_twice())
        await simulation.wait_until(fetch.done, "both fetches end")
        fetch.result()

    run_until_checked(scenario)
