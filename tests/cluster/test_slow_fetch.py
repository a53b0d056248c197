"""Fetches that last longer than a round."""

import asyncio
import contextlib

import numpy as np
import pytest

from blockfed.client.fetch import VersionFetcher, fetch_profile
from blockfed.client.session import Session
from blockfed.client.version_cache import VersionCache
from blockfed.protocol.errors import ErrorCode, RequestError
from tests.cluster.federation import TIMEOUT, Federation, add_noise

CHUNKS_PER_ATTEMPT = 4
MAX_STALENESS = 1  # retains 2 recent versions


class InterruptingCache(VersionCache):
    """Fails each attempt after `chunk_limit` chunks, and calls `on_interrupt` before the retry."""

    def __init__(self, directory, layout, chunk_limit, on_interrupt):
        super().__init__(directory, layout)
        self.attempted_numbers = []
        self._chunk_limit = chunk_limit
        self._on_interrupt = on_interrupt

    async def begin_version(self, version, manifest, chunks):
        self.attempted_numbers.append(version.number)
        self._stored_count = 0
        return await super().begin_version(version, manifest, chunks)

    async def store_chunk(self, chunk, payload):
        chunk_limit = self._chunk_limit(len(self.attempted_numbers))
        self._stored_count += 1
        if self._stored_count == chunk_limit + 1:
            await asyncio.to_thread(self._on_interrupt)
        if self._stored_count > chunk_limit:
            raise RequestError(ErrorCode.UNREACHABLE, "the link failed")
        await super().store_chunk(chunk, payload)


class SlowSite(Session):
    def fetch_version(self, chunk_limit, on_interrupt):
        profile = self.run_coroutine(fetch_profile(self._leader), TIMEOUT)
        block_names = ["fusion", "encoder.xray"]
        cache = InterruptingCache(
            self.directory / "cache", profile.layout, chunk_limit, on_interrupt
        )
        fetch = VersionFetcher(self._leader, profile).fetch_version(cache, block_names)
        version, manifest = self.run_coroutine(fetch, TIMEOUT)
        return cache.open_version(version, manifest, block_names), cache.attempted_numbers


@pytest.fixture(scope="module")
def trainers_and_federation(tmp_path_factory):
    directory = tmp_path_factory.mktemp("federation")
    with Federation(directory, max_staleness=MAX_STALENESS, worker_count=1) as federation:
        yield federation.add_clients(3), federation


@pytest.fixture
def commit_version(trainers_and_federation):
    """Return a function that commits and returns a version in which every fetched chunk is new."""
    trainers, federation = trainers_and_federation

    def commit():
        for seed, trainer in enumerate(trainers):
            base = trainer.fetch_version(timeout=TIMEOUT, site_blocks_only=True)
            counts = {"fusion": 10, "encoder.xray": 10}
            trainer.submit_update(base, add_noise(base, seed), counts, timeout=TIMEOUT)
        federation.close_round()
        return trainers[0].fetch_version(timeout=TIMEOUT)

    commit()  # version 0, and version 1 as the day's first, are never deleted
    return commit


@pytest.fixture
def site(trainers_and_federation):
    with contextlib.closing(SlowSite(trainers_and_federation[1].enroll_site(["xray"]))) as site:
        yield site


def assert_equal_versions(version, expected):
    assert version.id == expected.id
    for name, tensor in version.tensors.items():
        np.testing.assert_array_equal(tensor, expected.tensors[name])


def test_fetch_completes_its_version_beyond_the_retention(site, commit_version):
    expected = commit_version()

    version, attempted_numbers = site.fetch_version(lambda _: 2, commit_version)

    assert len(attempted_numbers) > MAX_STALENESS + 2
    assert set(attempted_numbers) == {expected.number}
    assert_equal_versions(version, expected)


def test_fetch_without_progress_moves_to_the_latest_version(site, commit_version):
    versions = [commit_version()]

    version, _ = site.fetch_version(
        lambda attempt: 0 if attempt == 1 else 100, lambda: versions.append(commit_version())
    )

    assert len(versions) == 2
    assert_equal_versions(version, versions[1])


def test_fetch_of_a_deleted_version_restarts_once(site, commit_version):
    versions = [commit_version()]

    def commit_beyond_retention():
        versions.extend(commit_version() for _ in range(MAX_STALENESS + 1))

    version, attempted_numbers = site.fetch_version(
        lambda _: CHUNKS_PER_ATTEMPT, commit_beyond_retention
    )

    expected = versions[MAX_STALENESS + 1]
    assert set(attempted_numbers) == {versions[0].number, expected.number}
    assert_equal_versions(version, expected)
