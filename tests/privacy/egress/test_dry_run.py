"""A dry run opens no socket, and lists what the real submission then sends."""

import json
import socket
import subprocess
import sys

import pytest
from safetensors.numpy import load_file, save_file

from blockfed import Client, ConfigurationError, DryRun, PolicyError, UpdateRefusedError
from blockfed.torch import join_federation, preview_update
from tests.privacy.egress.support import (
    TIMEOUT,
    build_model,
    read_records,
    shift_tensors,
    train_model,
)
from tests.support import run_blockfed

OFFLINE_COMMAND = """
import os, runpy, sys
sys.addaudithook(lambda event, _: event.startswith("socket.") and os._exit(99))
runpy.run_module("blockfed", run_name="__main__")
"""


def run_offline(*arguments):
    command = [sys.executable, "-c", OFFLINE_COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)


def read_files(site):
    return {path: path.is_file() and path.read_bytes() for path in site.rglob("*")}


def fetch_version(site):
    with Client(site) as client:
        client.fetch_version(timeout=TIMEOUT)


def test_command_lists_what_the_submission_sends(cluster, site, tmp_path):
    base_path, trained_path = tmp_path / "base.safetensors", tmp_path / "trained.safetensors"
    assert run_blockfed("fetch", site, "-o", base_path).returncode == 0
    tensors = load_file(base_path)
    tensors["0.weight"][:, 5] += 0.01
    save_file(tensors, trained_path)
    command = (
        "submit",
        site,
        trained_path,
        f"--base={base_path}",
        "--count=notes=37",
        "--metric=loss=2",
    )
    files = read_files(site)

    text = run_offline(*command, "--dry-run").stdout
    preview = json.loads(run_offline(*command, "--dry-run", "--json").stdout)

    assert read_files(site) == files
    assert "encoder=37" in text
    assert "loss=2.0" in text
    assert "columns of '0.weight'" in text
    assert "1.weight" not in text
    assert "2.weight" not in text
    changes = {t["name"]: (t["changed_column_count"], t["is_sparse"]) for t in preview["tensors"]}
    assert changes == {"0.bias": (0, False), "0.weight": (1, True)}
    assert sum(t["payload_bytes"] for t in preview["tensors"]) == preview["payload_bytes"]
    assert run_offline(*command).returncode == 99
    with Client(site) as client:
        options = {"metrics": {"loss": 2}, "trained_counts": {"notes": 37}}
        client.submit_update(client.fetch_version(), tensors, {"encoder": 37}, **options)
    (line,) = json.loads(run_offline("site", "log", site, "--json").stdout)["lines"]
    for key in ("declaration", "payload_bytes", "payload_digest", "policy_digest"):
        assert line["record"][key] == preview[key]


def test_pytorch_preview_finds_token_columns_despite_weight_decay(cluster, site, monkeypatch):
    fetch_version(site)
    model = build_model()
    state = {name: tensor.clone() for name, tensor in model.state_dict().items()}

    with monkeypatch.context() as patch:
        patch.setattr(socket.socket, "__init__", lambda *_, **__: pytest.fail("opened a socket"))
        preview = preview_update(model, site, lambda: train_model(model), {"notes": 37})

    changes = {t.name: t.changed_column_count for t in preview.tensors if t.is_sparse}
    assert changes == {"0.weight": 2}
    assert not (site / "private.safetensors").exists()
    assert read_records(site) == []
    model.load_state_dict(state)
    for training_round in join_federation(model, site, round_count=1, timeout=TIMEOUT):
        training_round.submit({"notes": 37}, train_model(model))
        cluster.close_round()
    (record,) = read_records(site)
    assert record.declaration == preview.declaration
    assert record.payload_digest == preview.payload_digest


def test_dry_run_raises_what_a_submission_would(site):
    with pytest.raises(ConfigurationError, match="blockfed fetch"):
        DryRun(site)
    fetch_version(site)
    dry_run = DryRun(site)
    base = dry_run.open_version()
    (site / "policy.toml").write_text('allowed_blocks = ["encoder"]')

    with pytest.raises(PolicyError, match="'head'"):
        dry_run.preview_update(base, shift_tensors(base), {"head": 9})
    with pytest.raises(UpdateRefusedError, match="is private"):
        dry_run.preview_update(base, shift_tensors(base), {"local": 9})
    (site / "cache" / f"{base.digest}.chunks").write_bytes(b"")
    with pytest.raises(ConfigurationError, match="an intact copy"):
        dry_run.open_version()
