"""The options that `cluster up` passes to its workers."""

import typer
from typer.testing import CliRunner

from blockfed.cli import nodes


def test_staging_sizes_reach_only_the_workers(tmp_path, monkeypatch):
    for role in ("replica", "worker"):
        (tmp_path / "nodes" / role).mkdir(parents=True)
        (tmp_path / "nodes" / role / f"{role}.json").touch()
    commands, app = [], typer.Typer()
    monkeypatch.setattr(nodes, "configure_logging", lambda _: None)
    monkeypatch.setattr(nodes, "_list_worker_commands", lambda *_: [["worker"]])
    monkeypatch.setattr(nodes, "NodeProcess", list)
    monkeypatch.setattr(nodes, "supervise_processes", commands.extend)
    app.command()(nodes.start_cluster)

    CliRunner().invoke(app, ["-d", str(tmp_path), "--staging-memory=1MiB", "--staging-disk=0"])

    assert commands == [
        ["replica", str(tmp_path / "nodes" / "replica")],
        ["worker", "--staging-memory=1048576", "--staging-disk=0"],
    ]
