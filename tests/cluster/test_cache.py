"""A site's cache costs no training and no lasting disk space, whatever happens to it."""

import errno
import os

import numpy as np
import pytest

from blockfed.storage.chunk_file import ChunkFile
from tests.cluster.federation import TIMEOUT, add_noise, assert_is_mean


class FetchInterruptedError(Exception):
    pass


def commit_noise(federation, clients):
    for seed, client in enumerate(clients):
        base = client.fetch_version(timeout=TIMEOUT)
        client.submit_update(base, add_noise(base, seed), {"fusion": 1}, timeout=TIMEOUT)
    return federation.close_round()


def list_cache_files(client):
    return list((client.directory / "cache").glob("*.chunks"))


def test_update_is_exact_after_its_base_file_is_corrupted(federation):
    corruptions = [
        lambda path: os.truncate(path, 0),
        lambda path: path.write_bytes(bytes(path.stat().st_size)),
        lambda path: path.write_bytes(np.roll(np.fromfile(path, np.uint8), 4).tobytes()),
    ]
    clients, trained = federation.add_clients(3), []
    for seed, (client, corrupt_file) in enumerate(zip(clients, corruptions, strict=True)):
        base = client.fetch_version(timeout=TIMEOUT)
        expected = add_noise(base, seed)
        corrupt_file(*list_cache_files(client))
        client.submit_update(base, add_noise(base, seed), {"fusion": 1}, timeout=TIMEOUT)
        trained.append(expected)
    federation.close_round()

    assert_is_mean(clients[0].fetch_version(timeout=TIMEOUT), "fusion.weight", trained)


def test_interrupted_fetches_leave_at_most_two_versions(federation):
    def interrupt_fetch(completed_bytes, total_bytes):
        raise FetchInterruptedError

    client, *trainers = federation.add_clients(4)
    first = client.fetch_version(timeout=TIMEOUT)
    for _ in range(3):
        commit_noise(federation, trainers)
        with pytest.raises(FetchInterruptedError):
            client.fetch_version(timeout=TIMEOUT, on_progress=interrupt_fetch)

    digests = [path.stem for path in list_cache_files(client)]
    assert len(digests) == 2
    assert first.digest in digests


def test_full_disk_evicts_the_previous_version_or_names_the_requirement(federation, monkeypatch):
    client, *trainers = federation.add_clients(4)
    client.fetch_version(timeout=TIMEOUT)
    number = commit_noise(federation, trainers)
    write_chunk, max_file_count = ChunkFile.write_chunk, 1

    def write_to_small_disk(file, chunk, payload):
        if len(list_cache_files(client)) > max_file_count:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write_chunk(file, chunk, payload)

    monkeypatch.setattr(ChunkFile, "write_chunk", write_to_small_disk)
    assert client.fetch_version(timeout=TIMEOUT).number == number

    federation.close_round()
    max_file_count = 0
    with pytest.raises(OSError, match=r"a version needs 0\.1 MB"):
        client.fetch_version(timeout=TIMEOUT)
    max_file_count = 1
    assert client.fetch_version(timeout=TIMEOUT).number == number + 1
