"""The frozen base on a real cluster, with the plain client and the operator's commands."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from blockfed import ChangedConstantError, Client, ConfigurationError, DryRun
from blockfed.model.dtypes import get_dtype
from blockfed.model.schema import TensorHeader
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.deployment.federation import Federation
from blockfed.storage.model_file import ModelFile, write_safetensors
from blockfed.storage.records import read_record
from blockfed.testing import LocalCluster
from blockfed.testing.faults.chunk_files import corrupt_chunk
from tests.compatibility.previous_release import COMMIT_031, write_previous_release
from tests.control.harness import run_command
from tests.support import run_blockfed, wait_until, write_init_inputs

TIMEOUT = 60
COUNTS = {"trunk": 100}
CONFIG = """
name = "constants"
rounds = { min_contributors = 1 }
cluster = { batch_delay_seconds = 0.02, chunk_bytes = 512 }
model = { constants = ["*.base*"] }
[[blocks]]
name = "trunk"
tensors = ["trunk.*"]
[[blocks]]
name = "xray"
tensors = ["xray.*"]
modalities = ["xray"]
"""
HEADERS = {
    "trunk.adapter": TensorHeader(dtype="F32", shape=(8,)),
    "trunk.base": TensorHeader(dtype="F32", shape=(30, 11)),
    "trunk.base_empty": TensorHeader(dtype="F16", shape=(0, 2)),
    "trunk.base_scalar": TensorHeader(dtype="F64", shape=()),
    "trunk.float8": TensorHeader(dtype="F8_E4M3", shape=(700,)),
    "xray.base": TensorHeader(dtype="BF16", shape=(300,)),
}
GENERATOR = np.random.default_rng(0)
VALUES = {
    name: GENERATOR.standard_normal(header.shape).astype(get_dtype(header.dtype))
    for name, header in HEADERS.items()
}
FROZEN_NAMES = HEADERS.keys() - {"trunk.adapter"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("constants")
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_safetensors(paths[1], HEADERS, VALUES.__getitem__)
    with LocalCluster(*paths, directory, replica_count=1, worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def site(cluster, request):
    return cluster.enroll_site(request.node.name[:60])


def assert_has_frozen_base(tensors):
    for name in FROZEN_NAMES:
        actual, expected = tensors[name], VALUES[name]
        assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
        assert actual.tobytes() == expected.tobytes()


def commit_increment(cluster, client, **other_tensors):
    base = client.fetch_version(with_frozen_base=False, timeout=TIMEOUT)
    tensors = other_tensors | {"trunk.adapter": base.tensors["trunk.adapter"] + 1}
    client.submit_update(base, tensors, COUNTS, timeout=TIMEOUT)
    cluster.close_round()
    version = client.fetch_version(with_frozen_base=False, timeout=TIMEOUT)
    np.testing.assert_allclose(version.tensors["trunk.adapter"], tensors["trunk.adapter"], 1e-5)
    return version


def test_site_with_equal_constants_never_downloads_them(cluster, site):
    with Client(site) as client:
        version = commit_increment(cluster, client, **VALUES)
        digests = client.get_schema().frozen_digests

    assert FROZEN_NAMES.isdisjoint(version.tensors)
    assert not (site / "constants").exists()
    assert len(digests) == 8
    assert digests.isdisjoint(cluster.operator.get_record(version.number).chunk_digests)


def test_versions_are_whole_and_independent(site):
    with Client(site) as client:
        first = client.fetch_version(site_blocks_only=True, timeout=TIMEOUT)
        first.tensors["trunk.base"] += 1
        assert "xray.base" not in first.tensors
        assert_has_frozen_base(client.fetch_version(timeout=TIMEOUT).tensors)
    damaged_path, *paths = (site / "constants").iterdir()
    damaged_path.write_bytes(b"damaged")
    write_times = [path.stat().st_mtime_ns for path in paths]

    with Client(site) as client:
        version = client.fetch_version(timeout=TIMEOUT)

    assert_has_frozen_base(version.tensors)
    assert [path.stat().st_mtime_ns for path in paths] == write_times


def test_changed_constant_is_refused_and_a_cast_is_not(cluster, site):
    with Client(site) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        base.tensors["trunk.base"][3, 4] += 0.001
        for send in (client.submit_update, DryRun(site).preview_update):
            with pytest.raises(ChangedConstantError, match=r"'trunk.base'.*share the base"):
                send(base, base.tensors, COUNTS)
        assert not client.pending_submissions
        commit_increment(cluster, client, **{"trunk.base": VALUES["trunk.base"].astype("f2")})


def test_file_exchange_is_whole_and_refuses_a_changed_constant(site, tmp_path):
    assert run_blockfed("fetch", site, "-o", tmp_path / "base").returncode == 0
    assert_has_frozen_base(base := ModelFile(tmp_path / "base"))
    write_safetensors(tmp_path / "trained", base.headers, lambda x: -base[x], base.metadata)

    result = run_blockfed("submit", site, tmp_path / "trained", "--count", "trunk=100")

    assert "model.constants" in result.stderr


def test_release_without_a_frozen_base_can_neither_fetch_nor_back_up(cluster, site, tmp_path):
    environment = os.environ | {"PYTHONPATH": str(write_previous_release(tmp_path, COMMIT_031))}
    for arguments in (
        ("fetch", site, "-o", tmp_path / "base"),
        ("backup", tmp_path / "backup", f"--directory={cluster.federation_directory}"),
    ):
        error = run_blockfed(*arguments, env=environment).stderr

        assert "runs blockfed 0.3.1" in error


def test_damage_stops_votes_until_it_is_repaired(cluster):
    operator, replica = cluster.operator, cluster.replicas[0]
    path = replica.data_directory / "chunks" / min(operator.fetch_schema().frozen_digests)
    content = path.read_bytes()

    def verify_history():
        assert "missing or corrupt" in str(operator.verify_history(TIMEOUT))

    def restart_replica():
        replica.kill()
        replica.start()

    for find_damage in (verify_history, restart_replica):
        number = operator.get_status(TIMEOUT).latest.number
        decline_count = replica.read_log().count("declines")
        corrupt_chunk(replica.data_directory, path.name)
        find_damage()
        with ThreadPoolExecutor() as executor:
            commit = executor.submit(operator.roll_back, 0, TIMEOUT)
            wait_until(lambda count=decline_count: replica.read_log().count("declines") > count)
            assert operator.get_status(TIMEOUT).latest.number == number
            path.write_bytes(content)
            commit.result()
        assert operator.get_status(TIMEOUT).latest.number > number


def test_export_is_whole_after_an_extension_a_rollback_and_a_restore(cluster, site, tmp_path):
    config = CONFIG + '[[blocks]]\nname = "ecg"\ntensors = ["ecg.*"]\n'
    new_tensors = {"ecg.base": np.ones(4, np.float16), "ecg.adapter": np.ones(4, np.float32)}
    run_command(cluster, "model", "extend", *write_init_inputs(tmp_path, config, new_tensors))
    with Client(site) as client:
        number = commit_increment(cluster, client).number
    cluster.operator.roll_back(number - 1, TIMEOUT)
    for _ in range(2):  # an update of a backup deletes what it no longer needs
        latest = write_backup(cluster.operator, backup := tmp_path / "backup", TIMEOUT)
    for node in cluster.nodes:
        node.kill()
    shutil.rmtree(data_directory := cluster.replicas[0].data_directory)
    federation = read_record(cluster.replicas[0].directory / "federation.json", Federation)
    restore_backup(backup, federation, data_directory, latest.number, None)
    for node in cluster.nodes:
        node.start()

    cluster.operator.export_version(tmp_path / "export", timeout=TIMEOUT)

    assert_has_frozen_base(export := ModelFile(tmp_path / "export"))
    assert export["ecg.base"].tolist() == [1] * 4
    corrupt_chunk(backup, federation.layout.schema.frozen_base["xray.base"][0])
    with pytest.raises(ConfigurationError, match=r"constant 'xray.base' is missing or corrupt"):
        restore_backup(backup, federation, tmp_path / "data", latest.number, None)
