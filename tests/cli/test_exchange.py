import asyncio
import json
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from blockfed.cli.exchange import submit_update
from blockfed.client.version_file import BASE_VERSION_KEY
from blockfed.site.site import Site
from blockfed.storage.model_file import ModelFile
from blockfed.testing import LocalCluster
from tests.support import build_command, write_init_inputs

CONFIG = """
name = "exchange"
rounds = { min_contributors = 1, max_staleness = 3, duration_seconds = 600 }
blocks = [
    { name = "encoder.xray", tensors = ["xray"], modalities = ["xray"] },
    { name = "encoder.mri", tensors = ["mri"], modalities = ["mri"] },
    { name = "fusion", tensors = ["fusion"] },
    { name = "frozen", tensors = ["frozen"] },
    { name = "local", tensors = ["local"], private = true },
]
"""
COUNT = ("--count", "xray=10")
STEPS = ("--step-count", "7")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("exchange")
    tensors = {name: np.ones(4, np.float32) for name in ("mri", "fusion", "frozen", "local")}
    tensors["xray"] = np.ones((2, 2), ml_dtypes.bfloat16)
    metadata = {"format": "pt", "fusion_tie": "fusion"}
    paths = *write_init_inputs(directory, CONFIG, tensors, metadata), directory / "cluster"
    with LocalCluster(*paths, replica_count=1, worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def site(cluster):
    return cluster.enroll_site(uuid.uuid4().hex, modalities=["xray"])


def start_command(*arguments):
    command = build_command(*arguments, "--json", "--timeout", "60")
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def run_command(*arguments, cluster=None):
    """Return the command's JSON output. With `cluster`, close the round once it has an update."""
    process = start_command(*arguments)
    while cluster and process.poll() is None:
        if cluster.operator.get_status(60).update_counts.get("accepted"):
            cluster.close_round()
            break
        time.sleep(0.05)
    output, errors = process.communicate()
    assert process.returncode == 0, errors
    return json.loads(output)


def run_failing_command(*arguments):
    process = start_command(*arguments)
    output, errors = process.communicate()
    assert (bool(process.returncode), output) == (True, "")
    assert "Traceback" not in errors
    return errors


def fetch_and_train(site, *, keep_metadata=True):
    """Fetch to base.safetensors, add 1 to two of its tensors, and return the trained file."""
    run_command("fetch", site, "-o", site / "base.safetensors")
    base = ModelFile(site / "base.safetensors")
    tensors = {
        **base,
        "xray": base["xray"] + base["xray"].dtype.type(1),
        "fusion": base["fusion"] + 1,
    }
    tensors |= {"fusion_tie": tensors["fusion"], "local": np.zeros(4, np.float32)}
    save_file(tensors, site / "trained.safetensors", base.metadata if keep_metadata else None)
    return site / "trained.safetensors"


def test_update_is_counted_once_after_a_newer_fetch(cluster, site):
    trained_path = fetch_and_train(site)
    other_site = cluster.enroll_site("other", modalities=["xray"])
    run_command("submit", other_site, fetch_and_train(other_site), *COUNT, cluster=cluster)
    newer = run_command("fetch", site, "-o", site / "newer.safetensors", "--site-blocks-only")

    outcome = run_command(
        "submit", site, trained_path, *COUNT, "--metric", "loss=2", *STEPS, cluster=cluster
    )
    repeated_outcome = run_command("submit", site, trained_path, *COUNT, *STEPS)
    run_command("fetch", site, "-o", site / "last.safetensors", "--after", newer["version_number"])

    assert newer["block_revisions"].keys() == {"encoder.xray", "fusion", "frozen"}
    assert outcome == repeated_outcome
    assert outcome["base_version"] == newer["version_number"] - 1
    assert outcome["example_counts"] == {"encoder.xray": 10, "fusion": 10}
    ledger = cluster.operator.get_record(outcome["version_number"]).ledger
    assert (ledger.metrics, ledger.updates[0].step_count) == ({"loss": 2}, 7)
    base, last = load_file(site / "base.safetensors"), load_file(site / "last.safetensors")
    deltas = {name: set((last[name] - base[name]).flatten().tolist()) for name in last}
    assert deltas == {"xray": {2}, "fusion": {2}, "mri": {0}, "frozen": {0}}
    assert last["xray"].dtype == ml_dtypes.bfloat16


def test_timeout_also_limits_the_persistence_at_the_end(cluster, site):
    trained_path = fetch_and_train(site)

    async def persist_slowly(_):
        await asyncio.sleep(90)

    with (
        mock.patch.object(Site, "persist_updates", persist_slowly),
        ThreadPoolExecutor(1) as executor,
    ):
        command = executor.submit(submit_update, site, trained_path, ["xray=10"], timeout=3)
        assert isinstance(command.exception(60), TimeoutError)

    assert run_command("submit", site, trained_path, *COUNT, cluster=cluster)["counted_blocks"]


def test_base_file_replaces_dropped_metadata(cluster, site):
    trained_path = fetch_and_train(site, keep_metadata=False)
    arguments = ("submit", site, trained_path, *COUNT, "--count", "fusion=0")

    errors = run_failing_command(*arguments)
    outcome = run_command(*arguments, "--base", site / "base.safetensors", cluster=cluster)

    assert "with --base" in errors
    assert outcome["counted_blocks"] == ["encoder.xray"]


def test_sharded_bfloat16_checkpoint_declares_only_its_trained_blocks(cluster, site):
    fetch_and_train(site)
    noisy_path = site / "noisy.safetensors"
    base = ModelFile(site / "base.safetensors")
    save_file({**base, "frozen": base["frozen"] + np.float32(0.1)}, noisy_path, base.metadata)
    run_command("submit", site, noisy_path, *COUNT, cluster=cluster)
    base = ModelFile(fetch_and_train(site).with_name("base.safetensors"))
    (directory := site / "checkpoint").mkdir()
    for number, name in enumerate(base, start=1):
        tensor = (base[name] + (name == "fusion")).astype(ml_dtypes.bfloat16)
        save_file({name: tensor}, directory / f"model-{number:05}-of-00004.safetensors")

    outcome = run_command(
        "submit", site, directory, *COUNT, "--base", site / "base.safetensors", cluster=cluster
    )

    assert outcome["counted_blocks"] == ["fusion"]


def test_base_file_that_a_newer_fetch_replaced_is_refused(cluster, site):
    trained_path, base_path = fetch_and_train(site, keep_metadata=False), site / "base.safetensors"
    arguments = ("submit", site, trained_path, *COUNT, "--base", base_path)

    run_command("fetch", site, "-o", base_path)  # the same version
    outcome = run_command(*arguments, cluster=cluster)
    run_command("fetch", site, "-o", base_path)

    assert outcome["counted_blocks"] == ["encoder.xray", "fusion"]
    assert "was written after" in run_failing_command(*arguments)


def test_stale_base_is_refused_with_its_reason(cluster, site):
    trained_path = fetch_and_train(site)
    for _ in range(5):
        cluster.close_round()

    assert "stale_base_version" in run_failing_command("submit", site, trained_path, *COUNT)
    run_command("fetch", site, "-o", site / "newer.safetensors")
    assert "stale_base_version" in run_failing_command("submit", site, trained_path, *COUNT)


def test_bad_input_names_the_cause(site):
    trained_path = fetch_and_train(site)
    trained = ModelFile(trained_path)
    foreign_id = json.loads(trained.metadata[BASE_VERSION_KEY]) | {"digest": "0" * 64}
    save_file(dict(trained), site / "foreign", {BASE_VERSION_KEY: json.dumps(foreign_id)})
    save_file({**trained, "fusion": np.ones(4, np.int32)}, site / "integer", trained.metadata)
    save_file({"xray": trained["xray"]}, site / "incomplete", trained.metadata)
    cases = {
        "expected NAME=INT": (trained_path, "--count", "xray"),
        "unknown keys 'x-ray'": (trained_path, "--count", "x-ray=1"),
        "block_not_permitted": (trained_path, *COUNT, "--count", "mri=1"),
        "no block with a positive count differs": (site / "base.safetensors", *COUNT),
        "unknown_base_version": (site / "foreign", *COUNT),
        "another base version": (trained_path, *COUNT, "--base", site / "foreign"),
        "has dtype int32": (site / "integer", *COUNT),
        "schema_mismatch": (site / "incomplete", *COUNT),
        "as a safetensors file": (site / "highest-version.lock", *COUNT),
        "as an index of shards": (site / "connection.json", *COUNT),
    }

    for expected_message, arguments in cases.items():
        assert expected_message in run_failing_command("submit", site, *arguments)
