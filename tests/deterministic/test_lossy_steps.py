"""Replicas store int8 steps, and the auditor notices their loss."""

from dataclasses import replace
from random import Random

from blockfed.model.config import EncodingConfig
from tests.deterministic.config import draw_config
from tests.deterministic.schedule import run_schedule


def test_disks_are_complete_only_with_every_step():
    config = draw_config(Random(0))
    config = replace(config, probe=config.probe.replace(encodings=EncodingConfig(download="int8")))

    async def scenario(simulation):
        auditor, replicas = simulation.auditor, simulation.cluster.replicas
        await simulation.wait_for_progress()
        await simulation.wait_until(
            lambda: all(map(auditor.is_disk_complete, replicas)), "every replica has caught up"
        )
        steps = auditor._list_lossy_steps()
        assert steps
        assert all(steps <= auditor.read_intact_files(node).keys() for node in replicas)
        paths = [node.disk.directory / "chunks" / step for node in replicas for step in steps]
        moved_paths = {
            path: path.rename(path.with_name(f"{i}.old")) for i, path in enumerate(paths)
        }
        assert not any(map(auditor.is_disk_complete, replicas))
        for path, moved_path in moved_paths.items():
            moved_path.rename(path)

    assert run_schedule(0, features=(), config=config, scenario=scenario).failures == []
