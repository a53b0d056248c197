"""One rank of a training job. It uses only documented calls, and logs each phase that it enters.

Step `i` adds 1 to element `[:, site, i]` of every parameter, and its forward pass sets element
`[site, i]` of every buffer to 1. FSDP2 shards the first axis. A validation adds SWAP_OFFSET.
"""

import math
import os
import sys
import time

import lightning.pytorch as lightning
import torch
import transformers
from torch import distributed, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch.utils.data import DataLoader

from benchmarks.interrupted_jobs.oracle import (
    BLOCKS,
    JOB_STEP_COUNT,
    ROUND_STEP_COUNT,
    SITE_COUNT,
    compute_checksum,
)
from blockfed.torch import hugging_face, join_continuously, join_federation, record_batch
from blockfed.torch import lightning as lightning_adapter

COUNTS = {"rare": 1000, "held": 1000}
TENSOR_NAMES = ("first", "second", "running_mean")
SWAP_OFFSET, VALIDATION_INTERVAL, PHASE_SECONDS = 0.3, 3, 0.02
LONG_VALIDATION_SECONDS = 12  # over the longest deferral of a signal


def get_shard(tensor):
    return tensor.detach().to_local() if isinstance(tensor, DTensor) else tensor.detach()


class Block(nn.Module):
    def __init__(self, step_capacity):
        super().__init__()
        self.first = nn.Parameter(torch.zeros(2, SITE_COUNT, step_capacity))
        self.second = nn.Parameter(torch.zeros(2, SITE_COUNT, step_capacity))
        self.register_buffer("running_mean", torch.zeros(SITE_COUNT, step_capacity))

    def forward(self, site, step):
        self.running_mean[site, step] = 1
        return -(self.first[:, site, step] + self.second[:, site, step]).sum()


class Model(nn.ModuleDict):
    def __init__(self, job):
        super().__init__({x: Block(job.plan.step_capacity) for x in BLOCKS})
        self.job = job

    def forward(self):
        job = self.job
        if job.step == job.plan.first_step:
            arrays = {x: getattr(self.local, x).detach().clone().numpy() for x in TENSOR_NAMES}
            job.log_event("restored", compute_checksum(arrays))
        record_batch(self, {name: [True] for name in COUNTS})
        loss = sum(block(job.plan.site, job.step) for block in self.values())
        job.enter_phase("forward")
        return loss


class SlowSGD(torch.optim.Optimizer):
    """An interruption can occur when a step has changed only some tensors of each block."""

    def __init__(self, job):
        super().__init__(job.model.parameters(), {"lr": 1})
        self.job = job

    def step(self, closure=None):
        loss = closure() if closure else None
        self.job.log_event("step", self.job.step)
        for name in ("first", "second"):
            for block in self.job.model.values():
                parameter = getattr(block, name)
                with torch.no_grad():
                    parameter -= parameter.grad
            self.job.enter_phase("step")
        return loss


class Job:
    def __init__(self, plan, rank, site_directory, path):
        self.plan, self.rank, self.site_directory, self.path = plan, rank, site_directory, path
        self.step, self.phase_count = plan.first_step, 0
        self.log = os.open(f"{path}.events{rank}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.model = self.wrapper = Model(self)
        if plan.strategy != "single":
            os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), MASTER_ADDR="127.0.0.1")
            os.environ.update(WORLD_SIZE="2", LOCAL_WORLD_SIZE="2", MASTER_PORT="0")
            distributed.init_process_group("gloo", f"file://{path}.store", rank=rank, world_size=2)
        if plan.strategy == "fsdp":
            fully_shard(self.model, mesh=init_device_mesh("cpu", (2,)))
        elif plan.strategy == "ddp" and plan.loop in ("rounds", "continuous"):
            self.wrapper = nn.parallel.DistributedDataParallel(self.model)
        self.optimizer = SlowSGD(self)

    def log_event(self, name, value):
        os.write(self.log, f"{name} {value}\n".encode())

    def enter_phase(self, name):
        self.log_event(name, self.step)
        self.phase_count += 1
        is_due = self.phase_count >= self.plan.end_phase and self.rank in self.plan.ending_ranks
        if is_due and self.plan.ending and (name == "swap" or not self.plan.ends_in_swap):
            self.end_job()
        time.sleep(PHASE_SECONDS)

    def end_job(self):
        if self.plan.ending == "exit":
            sys.exit(3)
        if self.plan.ending == "exception":
            raise ZeroDivisionError
        self.plan.end_phase = math.inf
        self.path.with_suffix(".due").touch()  # the supervisor signals after `signal_delay`
        time.sleep(LONG_VALIDATION_SECONDS * self.plan.ends_in_swap)

    def log_finished_step(self):
        self.enter_phase("finished")
        self.step += 1

    def validate_swapped_weights(self):
        tensors = [*self.model.parameters()]
        tensors += self.model.buffers() if self.plan.swaps_buffers else ()
        originals = [(get_shard(x), get_shard(x).clone()) for x in tensors]
        self.log_event("swap", self.step)
        is_complete = False
        try:
            for subset in (originals[::2], originals[1::2]):
                for tensor, _ in subset:
                    tensor += SWAP_OFFSET
                self.enter_phase("swap")
            is_complete = True
        finally:
            if is_complete or self.plan.validation == "finally":
                for tensor, original in originals:
                    tensor.copy_(original)
                self.log_event("unswapped", self.step)

    def train_step(self, loop, *counts):
        self.optimizer.zero_grad()
        self.wrapper().backward()
        self.optimizer.step()
        self.log_event("boundary", self.step)
        loop.finish_step(*counts, example_count=1)
        self.log_finished_step()
        if self.plan.validation and self.step % VALIDATION_INTERVAL == 0:
            if self.plan.validation == "copy":
                loop.copy_progress()
            self.validate_swapped_weights()


def train_in_rounds(job):
    round_count = JOB_STEP_COUNT // ROUND_STEP_COUNT
    for training_round in join_federation(job.wrapper, job.site_directory, round_count=round_count):
        for _ in range(ROUND_STEP_COUNT):
            job.train_step(training_round, COUNTS)
        training_round.submit(COUNTS)
        job.enter_phase("submitted")
        if not job.plan.ending:
            break


def train_continuously(job):
    with join_continuously(job.wrapper, job.site_directory, COUNTS, **job.plan.options) as site:
        for _ in range(JOB_STEP_COUNT):
            job.train_step(site)


def train_with_lightning(job):
    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return self.network()

        def on_train_batch_end(self, *_):  # follows the callbacks
            job.log_finished_step()

        def validation_step(self, batch):
            job.validate_swapped_weights()

        def configure_optimizers(self):
            return job.optimizer

    module = Module()
    module.network = job.model
    callbacks = [
        lightning.callbacks.LambdaCallback(
            on_train_batch_end=lambda *_: job.log_event("boundary", job.step)
        ),
        create_callback(job, lightning_adapter),
    ]
    lightning.Trainer(
        accelerator="cpu",
        **({"strategy": "ddp", "devices": 2} if job.plan.strategy == "ddp" else {}),
        max_epochs=1,
        val_check_interval=VALIDATION_INTERVAL,
        limit_val_batches=int(bool(job.plan.validation)),
        use_distributed_sampler=False,
        callbacks=callbacks,
        barebones=True,
    ).fit(module, DataLoader(range(JOB_STEP_COUNT)), DataLoader([0]))


def train_with_hugging_face(job):
    class Network(nn.ModuleDict):
        def forward(self):
            return self.network()

    class Trainer(transformers.Trainer):
        def get_train_dataloader(self):
            return DataLoader(self.train_dataset)

        def compute_loss(self, model, *_, **__):
            return model()

        def evaluate(self, *_, **__):
            job.validate_swapped_weights()
            self.control.should_evaluate = False
            return {}

    before, after = transformers.TrainerCallback(), transformers.TrainerCallback()
    before.on_step_end = lambda *_, **__: job.log_event("boundary", job.step)
    after.on_step_end = lambda *_, **__: job.log_finished_step()
    arguments = transformers.TrainingArguments(
        f"{job.path}.trainer",
        num_train_epochs=1,
        eval_strategy="steps" if job.plan.validation else "no",
        eval_steps=VALIDATION_INTERVAL,
        max_grad_norm=0,
        save_strategy="no",
        use_cpu=True,
        disable_tqdm=True,
    )
    dataset = [{"index": 0}] * JOB_STEP_COUNT
    Trainer(
        Network({"network": job.model}),
        arguments,
        train_dataset=dataset,
        eval_dataset=dataset,
        optimizers=(job.optimizer, None),
        callbacks=[before, create_callback(job, hugging_face), after],
    ).train()


def create_callback(job, adapter):
    return adapter.FederationCallback(
        job.site_directory, COUNTS, select_module=lambda _: job.model, **job.plan.options
    )


LOOPS = {
    "rounds": train_in_rounds,
    "continuous": train_continuously,
    "lightning": train_with_lightning,
    "hugging_face": train_with_hugging_face,
}
