"""Named, retained and requested versions get the checks of the latest one, and whole files."""

import asyncio
import json
import os
import secrets

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from blockfed import Client
from blockfed.client import frozen_base
from blockfed.client.fetch import VersionFetcher, VersionUnavailableError
from blockfed.model.manifest import VersionId
from blockfed.protocol.errors import RequestError
from blockfed.site.highest_version import record_version
from blockfed.site.pinned_profile import PROFILE_FILE_NAME, SchemaChangeError
from blockfed.site.private_versions import PRIVATE_FILE_NAME, get_private_path
from blockfed.testing import LocalCluster
from tests.cluster.federation import TIMEOUT
from tests.support import run_blockfed, write_init_inputs

CONFIG = """
name = "named"
model = { constants = ["base.*"], parameters = ["factored.*"] }
blocks = [
    { name = "all", tensors = ["base.*", "factored.*", "normalized.*"] },
    { name = "first", tensors = ["first"], private = true },
    { name = "second", tensors = ["second"], private = true },
]
"""
SHAPES = {
    **{f"{x}.weight_{k}": s for x in ("factored", "normalized") for k, s in [("u", 4), ("v", 3)]},
    **{f"{x}.weight_orig": (4, 3) for x in ("factored", "normalized")},
    **dict.fromkeys(["base.a", "base.b", "first", "second"], 8),
}
GENERATOR = np.random.default_rng(0)
TENSORS = {name: GENERATOR.normal(size=shape).astype("f4") for name, shape in SHAPES.items()}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("named")
    with LocalCluster(*write_init_inputs(directory, CONFIG, TENSORS), directory, 1, 1) as cluster:
        cluster.operator.name_version(cluster.close_round(TIMEOUT), "release", timeout=TIMEOUT)
        cluster.close_round(TIMEOUT)
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.enroll_site(f"site-{secrets.token_hex(4)}")) as client:
        yield client


def test_file_has_the_parameters_that_are_named_like_spectral_vectors(client, tmp_path):
    client.export_named_version(path := tmp_path / "file", "release", timeout=TIMEOUT)

    for name in ("factored.weight_u", "factored.weight_v"):
        np.testing.assert_array_equal(load_file(path)[name], TENSORS[name])


def test_spectral_vectors_of_a_plain_file_are_buffers(client):
    tensors = client.get_schema(TIMEOUT).tensors
    kinds = [tensors[f"normalized.weight_{suffix}"].kind for suffix in ("u", "v", "orig")]

    assert kinds == ["buffer", "buffer", "parameter"]


@pytest.mark.parametrize("seen_number", [1, 2, 9])
def test_forked_history_is_refused(client, seen_number):
    record_version(client.directory, VersionId(number=seen_number, digest="0" * 64), None)

    with pytest.raises(RequestError, match="forked_history"):
        client.fetch_named_version("release", timeout=TIMEOUT)
    with pytest.raises(RequestError, match="forked_history"):
        client.fetch_retained_version(1, timeout=TIMEOUT)


def test_changed_schema_is_refused(client):
    client.fetch_version(timeout=TIMEOUT)
    path = client.directory / PROFILE_FILE_NAME
    path.write_text(path.read_text().replace('"base.a"', '"base.c"'))

    with pytest.raises(SchemaChangeError):
        client.fetch_named_version("release", timeout=TIMEOUT)


def test_all_stages_share_one_timeout(client, monkeypatch):
    """Each of the two stages alone would end in time."""

    def delay_method(owner, name):
        async def call_method(*arguments, original=getattr(owner, name), **options):  # noqa: B008
            await asyncio.sleep(1.5)
            return await original(*arguments, **options)

        monkeypatch.setattr(owner, name, call_method)

    delay_method(VersionFetcher, "fetch_version")
    delay_method(frozen_base.FrozenBaseReader, "complete_version")

    with pytest.raises(TimeoutError):
        client.fetch_named_version("release", timeout=2.9)


def test_frozen_base_has_one_downloader_and_one_download(client, monkeypatch):
    downloaders, download_chunks = [], frozen_base.ChunkDownloader.download_chunks

    async def record_download(downloader, *arguments):
        downloaders.append(downloader)
        await download_chunks(downloader, *arguments)

    monkeypatch.setattr(frozen_base.ChunkDownloader, "download_chunks", record_download)
    for name in ("base.a", "base.b"):
        client.fetch_frozen_tensor(name, timeout=TIMEOUT)
    client.fetch_named_version("release", timeout=TIMEOUT)

    assert downloaders == [downloaders[0]] * 2


def test_frozen_base_needs_no_memfd(client, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)

    tensors = client.fetch_version(timeout=TIMEOUT).tensors

    np.testing.assert_array_equal(tensors["base.a"], TENSORS["base.a"])


def write_job_files(client, number, names, value):
    """Write the private files that a PyTorch job leaves after it has loaded version `number`."""
    version = client.fetch_retained_version(number, timeout=TIMEOUT)
    (path := get_private_path(client.directory, version.id)).parent.mkdir(exist_ok=True)
    for target in (path, client.directory / PRIVATE_FILE_NAME):
        save_file({name: np.full(8, value, "f4") for name in names}, target)


def test_export_without_a_private_block_is_refused(client, tmp_path):
    write_job_files(client, 0, ["first"], 1)

    with pytest.raises(VersionUnavailableError, match="lacks the private blocks 'second'"):
        client.export_site_model(tmp_path / "file", "release", timeout=TIMEOUT)


def test_export_is_repeatable_after_a_job_that_skips_its_version(client, tmp_path):
    write_job_files(client, 0, ["first", "second"], 1)
    client.export_site_model(tmp_path / "before", "release", timeout=TIMEOUT)
    write_job_files(client, 2, ["first", "second"], 2)
    client.prune_private_versions()

    client.export_site_model(tmp_path / "after", "release", timeout=TIMEOUT)

    assert (tmp_path / "after").read_bytes() == (tmp_path / "before").read_bytes()


def test_refused_report_answers_its_request(cluster, client, tmp_path):
    client.report_evaluation(client.fetch_version(timeout=TIMEOUT), {"auc": 0.8}, 100)
    cluster.operator.request_evaluation(2, timeout=TIMEOUT)
    arguments = client.directory, "--requested", "-o", tmp_path / "file", "--json"
    assert json.loads(run_blockfed("fetch", *arguments, check=True).stdout)["version_number"] == 2

    report = "report", client.directory, tmp_path / "file", "--metric=auc=0.8", "--count=auc=120"

    assert run_blockfed(*report).returncode
    assert client.list_evaluation_requests(TIMEOUT) == []


def test_command_exports_a_named_version_without_a_write_to_the_site_directory(cluster, tmp_path):
    site_directory = cluster.enroll_site("exporting")
    paths = set(site_directory.rglob("*"))

    run_blockfed("fetch", site_directory, "--name=release", "-o", tmp_path / "file", check=True)

    assert set(site_directory.rglob("*")) == paths
