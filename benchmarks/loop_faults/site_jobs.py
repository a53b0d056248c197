"""One site that runs jobs of both loops in turn, and ends each in a random way.

Each step adds 1 to an element that no other step changes.
"""

import contextlib
import json
import logging
import os
import random
import signal
import sys
import time
import traceback
from pathlib import Path

import numpy as np
import torch
import torch._dynamo.comptime  # imported once, before the forks
from safetensors import safe_open
from torch import distributed, nn

from blockfed import Client
from blockfed.torch import join_continuously, join_federation, record_batch
from blockfed.torch.loops.progress import PROGRESS_FILE_NAME, RECORD_KEY
from blockfed.torch.loops.schedule import Merger
from blockfed.torch.loops.session import SiteSession
from blockfed.torch.tensors.quantized import UnchangedArrays

STEP_CAPACITY, SITE_COUNT, RARE_SITE_COUNT = 8000, 6, 4
MASTER_SITES, DDP_SITES, BFLOAT16_SITES = {1, 3}, {2, 3}, {1, 3, 4}
RECENT_STEP_COUNT = 1000  # over four times the steps of MAX_STALENESS rounds
MODALITIES = ("report", "pathology")


def build_example_counts(index):
    rare_counts = {"pathology": 60 + 10 * index} if index < RARE_SITE_COUNT else {}
    return {"report": 100 + 20 * index, **rare_counts}


def list_recent_steps(row, last_step):
    """Return the steps that `row` holds, whether or not they have counted."""
    start = max(0, last_step - RECENT_STEP_COUNT)
    return (row[start:].nonzero()[:, 0] + start).tolist()


class Model(nn.ModuleDict):
    def __init__(self, site_index):
        names = (*MODALITIES, "local")
        super().__init__({x: nn.Linear(STEP_CAPACITY, SITE_COUNT, bias=False) for x in names})
        nn.init.zeros_(self["local"].weight)
        self.site_index = site_index

    def forward(self, names, step):
        return -sum(self[name].weight[self.site_index, step] for name in names)


class Site(logging.Handler):
    def __init__(self, run_directory, index):
        super().__init__(logging.WARNING)
        self.run_directory, self.index, self.rank = run_directory, index, 0
        self.directory = run_directory / "cluster" / "sites" / f"site-{index}"
        self.step_path = run_directory / f"site-{index}.steps"
        self.step_path.touch()
        self.random = random.Random()  # ranks must draw alike, and the client uses the global one
        self.step = 0  # the next one
        self.snapshot_time = None
        self.counts = build_example_counts(index)

    def emit(self, record):
        self.record_event("log", message=record.getMessage()[:300])

    def record_event(self, event_type, **fields):
        event = {"type": event_type, "time": time.time(), "step": self.step, **fields}
        if self.rank == 0:
            with (self.run_directory / f"site-{self.index}.jsonl").open("a") as file:
                file.write(json.dumps(event) + "\n")

    def observe_updates(self):
        """Record the steps that each update holds."""
        start_update = Client.start_update

        def record_update(client, base, tensors, example_counts, **options):
            steps, schema = {}, client.get_schema()
            for name in (x for x in MODALITIES if f"{x}_encoder" in example_counts):
                key = f"{name}.weight"
                reference = UnchangedArrays(schema, base, [key])[key][self.index]
                change = tensors[key][self.index].astype(np.float32) - reference
                steps[name] = np.flatnonzero(np.abs(change) > 0.005).tolist()
            fields = {"steps": steps, "base": base.number, "time": self.snapshot_time}
            self.record_event("encoding", **fields)
            submission = start_update(client, base, tensors, example_counts, **options)
            self.record_event("update", id=submission.update_id, **fields)  # it is in the outbox
            return submission

        Client.start_update = record_update

    def observe_snapshots_and_merges(self):
        """Both run on the training thread, so their order among the steps is exact."""
        prepare_update, prepare_merge = SiteSession.prepare_update, Merger.prepare_merge

        def record_snapshot(*arguments):
            update = prepare_update(*arguments)
            self.record_event("snapshot")
            self.snapshot_time = time.time()
            return update

        def record_merge(merger):
            if (number := prepare_merge(merger)) is not None:
                self.record_event("merge", base=number)
            return number

        SiteSession.prepare_update, Merger.prepare_merge = record_snapshot, record_merge

    def record_exit(self):
        """Record the base and the steps of the progress file that the job has left."""
        base, steps = None, {}
        if (path := self.directory / PROGRESS_FILE_NAME).exists():
            with safe_open(path, "pt") as file:
                base = json.loads(file.metadata()[RECORD_KEY])["base"]["number"]
                keys = file.keys()
                for name in MODALITIES:
                    if (key := f"module/{name}.weight") in keys:
                        steps[name] = list_recent_steps(file.get_tensor(key)[self.index], self.step)
        self.record_event("exit", base=base, in_file=steps)

    def run_job(self, rank_count, is_last):
        model = module = Model(self.index).to(
            torch.bfloat16 if self.index in BFLOAT16_SITES else torch.float32
        )
        parameters = masters = list(model.parameters())
        if self.index in MASTER_SITES:
            masters = [value.detach().float().requires_grad_() for value in parameters]
        optimizer = torch.optim.SGD(masters, lr=1)
        if rank_count > 1:
            model = nn.parallel.DistributedDataParallel(model)

        def train_step(loop):
            time.sleep(0.1)
            record_batch(model, {name: [True] for name in self.counts})
            model.zero_grad()
            model([*self.counts, "local"], self.step).backward()
            if self.rank == 0:
                with self.step_path.open("ab") as file:
                    file.write(b".")
            pairs = [(x, y) for x, y in zip(masters, parameters, strict=True) if x is not y]
            for master, parameter in pairs:
                master.grad = parameter.grad.float()
            optimizer.step()
            for master, parameter in pairs:
                parameter.data.copy_(master)
            blocks = {"limited": sorted(loop.limited_blocks), "frozen": sorted(loop.frozen_blocks)}
            rows = {x: module[x].weight[self.index].detach() for x in MODALITIES}
            nonzero_steps = {x: list_recent_steps(row, self.step) for x, row in rows.items()}
            self.record_event("step", base=loop.base_version, in_module=nonzero_steps, **blocks)
            self.step += 1

        if is_last:  # offers all remaining progress, so that no step is left without an outcome
            self.record_event("start", loop="rounds")
            for loop in join_federation(model, self.directory, round_count=2):
                train_step(loop)
                loop.submit(self.counts)
            return
        if self.random.random() < 0.6:
            self.run_continuous_loop(model, train_step)
            return
        self.record_event("start", loop="rounds")
        for loop in join_federation(model, self.directory, round_count=self.random.randint(1, 5)):
            if self.random.random() < 0.1:  # a round that only evaluates
                if self.random.random() < 0.5:
                    raise InterruptedError
                continue
            for _ in range(self.random.randint(3, 12)):
                train_step(loop)
                loop.finish_step(self.counts, example_count=1)
            loop.submit(self.counts)
            if self.random.random() < 0.25:
                break

    def run_continuous_loop(self, model, train_step):
        ending = self.random.choices(["return", "exit", "exception"], [6, 2, 2])[0]
        options = {"steps_per_round": self.random.choice([None, None, 6])}
        if self.random.random() < 0.5:
            options["on_version"] = lambda _: None
        self.record_event("start", loop="continuous", step_limit=options["steps_per_round"])
        with join_continuously(model, self.directory, self.counts, **options) as loop:
            for _ in range(self.random.choice([0, 3, 10, 30, 80, 150])):
                train_step(loop)
                loop.finish_step(example_count=1)
            if ending == "exit":
                sys.exit(0)
            if ending == "exception":
                self.record_event("exception", base=loop.base_version)
                raise InterruptedError

    def start_rank(self, rank, rank_count, seed, is_last=False):
        if process_id := os.fork():
            return process_id
        self.rank = rank
        self.random.seed(seed)
        logging.getLogger("blockfed").addHandler(self)
        self.observe_updates()
        self.observe_snapshots_and_merges()
        try:
            if rank_count > 1:
                store = f"file://{self.run_directory}/store-{seed}"
                distributed.init_process_group("gloo", store, rank=rank, world_size=rank_count)
            with contextlib.suppress(InterruptedError):
                self.run_job(rank_count, is_last)
        except Exception as error:
            self.record_event("error", error=repr(error)[:400], trace=traceback.format_exc())
        sys.exit(0)

    def supervise_job(self):
        rank_count, seed = 1 + (self.index in DDP_SITES), random.getrandbits(48)
        self.step = self.step_path.stat().st_size
        process_ids = [self.start_rank(rank, rank_count, seed) for rank in range(rank_count)]
        signal_at, signalled_at = time.monotonic() + random.expovariate(1 / 18), None
        number = random.choices([signal.SIGTERM, signal.SIGKILL], [8, 1])[0]
        while process_ids := [x for x in process_ids if not os.waitpid(x, os.WNOHANG)[0]]:
            self.step = self.step_path.stat().st_size
            is_stopped = (self.run_directory / "stop").exists()
            is_hung = signalled_at and time.monotonic() - signalled_at > 90
            if is_hung or (signalled_at is None and (time.monotonic() > signal_at or is_stopped)):
                number, signalled_at = signal.SIGKILL if is_hung else number, time.monotonic()
                for process_id in process_ids:
                    os.kill(process_id, number)
                self.record_event("hang" if is_hung else number.name)
            time.sleep(0.05)
        self.record_exit()
        time.sleep(random.choice([0, 0, 0.5, 2, 5]))


if __name__ == "__main__":
    torch.set_num_threads(1)
    site = Site(Path(sys.argv[1]), int(sys.argv[2]))
    while not (site.run_directory / "stop").exists():
        site.supervise_job()
    site.step = site.step_path.stat().st_size
    os.waitpid(site.start_rank(0, 1, 0, is_last=True), 0)
