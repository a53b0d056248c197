"""A fault run whose sites train a PyTorch module through `join_federation`, with bfloat16 uploads.

    python benchmarks/fault_torch_loop.py DIRECTORY [SEED] [FAULTS]

The record has the module's own values, and the outcomes that the adapter logs. One round in twenty
kills its process at a random time.
"""

import logging
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import torch

from blockfed import UpdateRefusedError
from blockfed.model.config import EncodingConfig
from blockfed.testing.faults import load
from blockfed.testing.faults.plan import Plan, RunDirectory
from blockfed.testing.faults.runner import draw_schedule, run_faults
from blockfed.testing.history import Probe
from blockfed.testing.history.events import OBSERVER, Accept, Failure, Fetch, Outcome, Submit
from blockfed.testing.history.probe import PRIVATE_BLOCK, PRIVATE_MARKER
from blockfed.testing.record import Recorder, read_events
from blockfed.torch import join_federation
from blockfed.torch.loops import site_progress

KILL_PROBABILITY = 0.05


def build_model(probe):
    model = torch.nn.Module()
    for name, values in probe.create_initial_tensors().items():
        *path, attribute = name.split(".")
        module = model
        for key in path:
            if not hasattr(module, key):
                module.add_module(key, torch.nn.Module())
            module = getattr(module, key)
        if attribute == "weight":
            module.weight = torch.nn.Parameter(torch.tensor(values))
        else:
            module.register_buffer(attribute, torch.tensor(values))
    return model


class TorchSite(logging.Handler):
    def __init__(self, run_directory, name):
        super().__init__()
        self.name, self.plan = name, run_directory.read_plan()
        self.stop_path = run_directory.get_stop_path(name)
        self.earlier_events = read_events(run_directory.record_directory, name)
        self.sequence = sum(isinstance(event, Submit) for event in self.earlier_events) - 1
        self.recorder = Recorder(run_directory.record_directory, name)
        self.model = build_model(self.plan.probe)
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=1)
        self.private_values = self.model.get_parameter(f"{PRIVATE_BLOCK}.weight").data

    def emit(self, record):
        if record.args and isinstance(error := record.args[-1], UpdateRefusedError):
            fields = {"refusal_reason": error.reason}
        elif "counted blocks" in record.msg:
            names = ("version_number", "counted_blocks", "held_blocks")
            fields = dict(zip(names, record.args, strict=True))
        else:
            return
        self.recorder.append(Outcome(actor=self.name, sequence=self.sequence, **fields))

    def run_rounds(self):
        accepted = [event.sequence for event in self.earlier_events if isinstance(event, Accept)]
        timeout, started_at = self.plan.call_timeout_seconds, time.monotonic()
        for training_round in join_federation(self.model, self.stop_path.parent, timeout=timeout):
            if self.private_values[-1] < max(accepted, default=0):
                self.recorder.append(Failure(actor=self.name, detail="the private block is old"))
            self.record_module(training_round, started_at)
            if self.stop_path.exists():
                return
            if random.random() < KILL_PROBABILITY:
                delay = random.choice([0.1, 1]) * random.random()
                threading.Timer(delay, os.kill, (os.getpid(), signal.SIGKILL)).start()
            self.submit_update(training_round)
            started_at = time.monotonic()

    def record_module(self, training_round, started_at):
        state = self.model.state_dict()
        tensors = {k: v.numpy() for k, v in state.items() if not k.startswith(PRIVATE_BLOCK)}
        revisions = training_round._base.block_revisions
        blocks = self.plan.probe.observe_version(tensors, revisions, include_patterns=False)
        event = Fetch(actor=self.name, number=training_round.base_version, blocks=blocks)
        self.recorder.append(event, started_at)

    def submit_update(self, training_round):
        self.sequence += 1
        blocks = self.plan.probe.get_permitted_blocks(self.name)
        counts = {block: random.randint(20, 500) for block in blocks}
        trained_blocks = random.choice([blocks, blocks, random.sample(blocks, 2)])
        update = Submit(
            actor=self.name,
            sequence=self.sequence,
            base_version=training_round.base_version,
            example_counts={block: counts[block] for block in trained_blocks},
        )
        self.train_blocks(trained_blocks)
        self.recorder.append(update)
        if training_round.submit(counts):  # it must not declare a block without a gradient
            self.recorder.append(Accept(actor=self.name, sequence=self.sequence))

    def train_blocks(self, blocks):
        self.optimizer.zero_grad()
        for block in blocks:
            module = self.model.get_submodule(block)
            patterns = torch.tensor(
                self.plan.probe.create_patterns(block, self.name, self.sequence)
            )
            rows = patterns.repeat(1, len(module.running_mean) // patterns.shape[1])
            (-module.weight * rows[:-1]).sum().backward()
            module.running_mean.copy_(rows[-1])
        self.optimizer.step()
        self.private_values[:] = torch.frombuffer(bytearray(PRIVATE_MARKER * 16), dtype=torch.float)
        self.private_values[-1] = self.sequence


def drop_held_progress(plan_merge):
    """The checker identifies an update by its pattern, and kept progress would add an earlier one.

    Only progress that the loop is entitled to keep is dropped, so the checker sees any other.
    """

    def plan_and_drop(record, outcome, version, *arguments):
        plan = plan_merge(record, outcome, version, *arguments)
        counted_blocks = getattr(outcome, "counted_blocks", ())
        held_blocks = {
            name
            for name, block in plan.source.kept_blocks.items()
            if block.parameter_digest == version.parameter_digests[name]
            and (block.is_omitted or not (plan.drop_reason or name in counted_blocks))
        }
        return plan._replace(source=plan.source.select_blocks(plan.source.blocks - held_blocks))

    return mock.patch.object(site_progress, "plan_merge", plan_and_drop)


def run_site(directory, name):
    torch.set_num_threads(1)
    site, logger = (
        TorchSite(RunDirectory(Path(directory)), name),
        logging.getLogger("blockfed.torch"),
    )
    logger.addHandler(site)
    logger.setLevel(logging.INFO)
    with drop_held_progress(site_progress.plan_merge):
        site.run_rounds()


def start_process(command, **options):
    """Replace each site of the fault run, except the observer."""
    *_, directory, name = command
    if name != OBSERVER:
        command = [sys.executable, __file__, "--site", directory, name]
    return subprocess.Popen(command, **options)


def list_abandoned_updates(record_directory):
    """Return the updates whose process was killed before it saw them accepted."""
    keys = []
    for name in {path.name.partition(".")[0] for path in record_directory.glob("site-*")}:
        for path in sorted(record_directory.glob(f"{name}.*"))[:-1]:
            lines = path.read_text().splitlines()
            if lines and '"kind":"submit"' in lines[-1]:
                keys.append(f"update {Submit.decode(lines[-1]).sequence} of {name}")
    return keys


def main(directory, seed=0, fault_count=40):
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("blockfed.testing").setLevel(logging.INFO)
    probe = Probe(chunk_bytes=65536, encodings=EncodingConfig(upload="bfloat16"))
    plan, schedule = Plan(seed=int(seed), probe=probe), draw_schedule(int(seed), int(fault_count))
    with mock.patch.object(load, "subprocess", SimpleNamespace(Popen=start_process)):
        violations = run_faults(Path(directory), plan, schedule)
    # The loop does not repeat an update that never reached its outbox.
    record_directory = Path(directory, "record")
    expected = {f"{key} has no final outcome" for key in list_abandoned_updates(record_directory)}
    unexpected = [violation for violation in violations if violation.detail not in expected]
    update_count = sum(isinstance(event, Submit) for event in read_events(record_directory))
    print(f"{update_count} updates, {len(violations) - len(unexpected)} abandoned by a kill")
    print(*unexpected, f"{len(unexpected)} violations", sep="\n")
    raise SystemExit(bool(unexpected))


if __name__ == "__main__":
    if sys.argv[1] == "--site":
        run_site(*sys.argv[2:])
    else:
        main(*sys.argv[1:])
