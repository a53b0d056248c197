"""Runs one of the two PyTorch loops, and records each step and each loaded version."""

import functools
import json
import logging
import sys
import time
from pathlib import Path

import torch

from benchmarks.promise_check import workload
from blockfed import UpdateRefusedError
from blockfed.torch import join_continuously, join_federation, record_batch


class DotProduct(torch.nn.Module):
    def __init__(self, size):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(size))

    def forward(self, inputs):
        return (self.weight * inputs).sum()


class LoopRunner(logging.Handler):
    def __init__(self, directory, site):
        super().__init__(logging.WARNING)
        logging.getLogger("blockfed").addHandler(self)
        self.directory, self.site = directory, site
        self.options = json.loads((directory / "options.json").read_text())
        self.site_directory = Path(self.options["sites_directory"]) / site
        path = directory / "events" / f"{site}.jsonl"
        self.record_event = functools.partial(workload.append_event, path)
        self.record_event("job")
        self.step_count = sum(event["type"] == "step" for event in workload.read_events(path))
        self.size = len(workload.LOOP_SITES) * workload.STEPS_PER_SITE
        sizes = dict.fromkeys(workload.LOOP_BLOCKS, self.size) | {"local": 64}
        sizes |= {block: workload.SIZES[f"{block}.weight"] for block in ("fusion", "head")}
        self.model = torch.nn.ModuleDict({name: DotProduct(size) for name, size in sizes.items()})
        self.model["local"].weight.data.copy_(torch.from_numpy(workload.PRIVATE_VALUES))
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=workload.STEP_SIZE)
        self.counts = dict.fromkeys(workload.LOOP_BLOCKS, workload.get_loop_example_count(site))

    def emit(self, record):
        self.record_event("warning", message=record.getMessage())

    def is_stopped(self):
        return (self.directory / "stop").exists() or self.step_count > workload.STEPS_PER_SITE - 4

    def record_version(self, number):
        tensors = {name: tensor.numpy() for name, tensor in self.model.state_dict().items()}
        del tensors["local.weight"]
        self.record_event("fetch", number=number, hashes=workload.hash_tensors(tensors))

    def run_step(self, base):
        time.sleep(self.options["round_seconds"] / 16)
        index = workload.LOOP_SITES.index(self.site) * workload.STEPS_PER_SITE + self.step_count
        self.record_event("step", index=index, base=base)
        self.step_count += 1
        inputs = torch.zeros(1, self.size)
        inputs[0, index] = -1
        record_batch(self.model, dict.fromkeys(self.counts, [True] * 8))
        self.optimizer.zero_grad()
        sum(self.model[block](inputs) for block in workload.LOOP_BLOCKS).backward()
        self.optimizer.step()

    def run_rounds(self):
        options = self.options["client_options"]
        for training_round in join_federation(self.model, self.site_directory, **options):
            base = training_round.base_version
            self.record_version(base)
            if self.is_stopped():
                break
            for _ in range(3):
                self.run_step(base)
                training_round.finish_step(self.counts, example_count=8)
            if submission := training_round.submit(self.counts):
                fields = {"update_id": submission.update_id, "base": base}
                try:
                    self.record_event("outcome", **fields, **submission.wait().model_dump())
                except UpdateRefusedError as error:
                    self.record_event("refused", **fields, reason=error.reason)

    def run_continuously(self):
        with join_continuously(
            self.model,
            self.site_directory,
            example_counts=self.counts,
            on_version=lambda site: self.record_version(site.base_version),
            **self.options["client_options"],
        ) as site:
            while not self.is_stopped():
                self.run_step(site.base_version)
                site.finish_step(example_count=8)


if __name__ == "__main__":
    runner = LoopRunner(Path(sys.argv[1]), sys.argv[2])
    if runner.site.startswith("rounds"):
        runner.run_rounds()
    else:
        runner.run_continuously()
    runner.record_event("end")
