"""A site's cache costs no training and no lasting disk space, whatever happens to it."""

import copy
import errno
import gc
import os

import numpy as np
import pytest

from blockfed import Client
from blockfed.client import chunk_io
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


def assert_equal_tensors(version, expected):
    assert version.id == expected.id
    for name, tensor in expected.tensors.items():
        assert version.tensors[name].tobytes() == tensor.tobytes()


@pytest.mark.parametrize("is_in_use", [False, True])
def test_only_an_unused_version_is_updated_in_place(federation, is_in_use):
    client, *trainers = federation.add_clients(4)
    versions = [client.fetch_version(timeout=TIMEOUT)][:is_in_use]
    with list_cache_files(client)[0].open("rb") as file:
        old_content = file.read()
        commit_noise(federation, trainers)
        versions.append(client.fetch_version(timeout=TIMEOUT))
        (path,) = list_cache_files(client)

        file.seek(0)
        assert path.read_bytes() != old_content
        assert file.read() == (old_content if is_in_use else path.read_bytes())
    assert_equal_tensors(versions[-1], trainers[0].fetch_version(timeout=TIMEOUT))


@pytest.mark.parametrize("later_round_count", [0, 1])
def test_interrupted_update_in_place_loses_neither_version(federation, later_round_count):
    def interrupt_fetch(completed_bytes, _):
        progress_counts.append(completed_bytes)
        if completed_bytes > progress_counts[0]:
            raise FetchInterruptedError

    trainers, directory = federation.add_clients(3), federation.enroll_site(["xray"])
    for is_base_needed in (False, True):
        progress_counts = []
        with Client(directory) as client:
            base = copy.deepcopy(client.fetch_version(site_blocks_only=True, timeout=TIMEOUT))
            commit_noise(federation, trainers)
            with pytest.raises(FetchInterruptedError):
                client.fetch_version(timeout=TIMEOUT, on_progress=interrupt_fetch)
            assert base.digest not in [path.stem for path in list_cache_files(client)]
            gc.collect()  # the traceback refers to the file
            for _ in range(later_round_count):
                commit_noise(federation, trainers)

            if is_base_needed:
                assert_equal_tensors(client.reopen_version(base.id, timeout=TIMEOUT), base)
            expected = trainers[0].fetch_version(timeout=TIMEOUT)
            assert_equal_tensors(client.fetch_version(timeout=TIMEOUT), expected)


def test_full_disk_evicts_the_previous_version_or_names_the_requirement(federation, monkeypatch):
    client, *trainers = federation.add_clients(4)
    versions = [client.fetch_version(timeout=TIMEOUT)]  # in use, so none is updated in place
    number = commit_noise(federation, trainers)
    write_chunk, max_file_count = chunk_io.write_chunk, 1

    def write_to_small_disk(*arguments):
        if len(list_cache_files(client)) > max_file_count:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return write_chunk(*arguments)

    monkeypatch.setattr(chunk_io, "write_chunk", write_to_small_disk)
    versions.append(client.fetch_version(timeout=TIMEOUT))
    assert versions[-1].number == number

    federation.close_round()
    max_file_count = 0
    with pytest.raises(OSError, match=r"a version needs 0\.1 MB"):
        client.fetch_version(timeout=TIMEOUT)
    max_file_count = 1
    assert client.fetch_version(timeout=TIMEOUT).number == number + 1
