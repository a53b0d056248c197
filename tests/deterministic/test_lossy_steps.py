"""Replicas store int8 steps, and the auditor notices their loss."""

from dataclasses import replace
from random import Random

from blockfed.model.config import EncodingConfig
from blockfed.testing.faults.chunk_files import read_payloads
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
        disks = [node.disk for node in replicas]
        copies = [(d, p) for d in disks for p in read_payloads(d.directory) if p.digest in steps]
        for is_intact in (False, True):  # the second flip undoes the first
            for disk, copy in copies:
                disk.corrupt_file(f"chunks/{copy.file_name}", copy.offset)
            assert set(map(auditor.is_disk_complete, replicas)) == {is_intact}

    assert run_schedule(0, features=(), config=config, scenario=scenario).failures == []
