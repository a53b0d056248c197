"""Trainers, optimizers and ways of ending, beside a second site that moves the model.

The site's step `i` adds 1 to element `i`, and the peer changes only the other half of the elements.
"""

import contextlib
import itertools
import os
import random

import numpy as np
import pytest
import torch
from numpy.testing import assert_allclose

from blockfed import Client
from blockfed.torch import StaleWeightsError, join_continuously, join_federation
from blockfed.torch.loops.failed_runs import end_failed_run
from tests.torch_adapter.optimizers import Lookahead, MasterWeights, create_schedule_free
from tests.torch_adapter.step_model import (
    COUNTS,
    ELEMENT_COUNT,
    TIMEOUT,
    StepFederation,
    StepModel,
    wait_for_merge,
)

SEED = 0
PEER_ELEMENTS = slice(ELEMENT_COUNT // 2, None)
STEPS_PER_ROUND = 4
OPTIONS = {"steps_per_round": STEPS_PER_ROUND, "timeout": TIMEOUT}
OPTIMIZERS = {
    "sgd": torch.optim.SGD,
    "lookahead": Lookahead,
    "schedule_free": create_schedule_free,
    "master_weights": MasterWeights,
    "ema_first": torch.optim.SGD,
    "ema_last": torch.optim.SGD,
}
# The steps of the first job, and the error that follows them. Step 8 starts a second update.
ENDINGS = {
    "return": (7, None),
    "pending": (10, None),
    "exit": (7, SystemExit(0)),
    "exception": (10, ZeroDivisionError()),
}


def take_step(job, index):
    job.model.zero_grad()
    job.compute_loss(index).backward()
    job.optimizer.step()


def train_in_rounds(job, indexes):
    indexes = list(indexes)
    with contextlib.closing(join_federation(job.model, job.directory, timeout=TIMEOUT)) as rounds:
        for training_round in rounds:
            for index in indexes[:STEPS_PER_ROUND]:
                take_step(job, index)
            training_round.submit(COUNTS)
            if not (indexes := indexes[STEPS_PER_ROUND:]):
                break
            job.commit_with_peer()


def train_continuously(job, indexes):
    with join_continuously(job.model, job.directory, COUNTS, **OPTIONS) as site:
        job.get_site = lambda: site
        for index in indexes:
            take_step(job, index)
            site.finish_step()


def train_with_lightning(job, indexes):
    lightning = pytest.importorskip("lightning.pytorch")
    from blockfed.torch.lightning import FederationCallback

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return job.compute_loss(int(batch))

        def configure_optimizers(self):
            return job.optimizer

    callbacks = [job.create_callback(FederationCallback)]
    if job.optimizer_name.startswith("ema"):
        position = 0 if job.optimizer_name == "ema_first" else 1
        callbacks.insert(position, lightning.callbacks.EMAWeightAveraging(decay=0.9))
    module = Module()
    module.network = job.model
    lightning.Trainer(accelerator="cpu", max_epochs=1, callbacks=callbacks, barebones=True).fit(
        module, torch.utils.data.DataLoader(indexes)
    )


def train_with_hugging_face(job, indexes):
    transformers = pytest.importorskip("transformers")
    from blockfed.torch.hugging_face import FederationCallback

    class Trainer(transformers.Trainer):
        def get_train_dataloader(self):
            return torch.utils.data.DataLoader(self.train_dataset)

        def compute_loss(self, model, inputs, **_):
            return job.compute_loss(int(inputs["index"]))

    arguments = transformers.TrainingArguments(
        job.directory / "trainer",
        num_train_epochs=1,
        lr_scheduler_type="constant",
        max_grad_norm=0,
        save_strategy="no",
        use_cpu=True,
        disable_tqdm=True,
    )
    Trainer(
        torch.nn.ModuleDict({"network": job.model}),
        arguments,
        train_dataset=[{"index": index} for index in indexes],
        optimizers=(job.optimizer, None),
        callbacks=[job.create_callback(FederationCallback)],
    ).train()


class Job:
    """Its module and optimizer outlast each run, as they would in a checkpoint."""

    def __init__(self, federation, optimizer_name):
        self.federation, self.directory = federation, federation.enroll_site()
        self.model, self.optimizer_name = StepModel(), optimizer_name
        self.optimizer = OPTIMIZERS[optimizer_name](self.model.parameters(), lr=1)
        self.actions = {}  # by the index of the step that they precede
        self.get_site = None

    def create_callback(self, callback_class):
        callback = callback_class(
            self.directory, COUNTS, select_module=lambda module: module.network, **OPTIONS
        )
        self.get_site = lambda: callback.site
        return callback

    def compute_loss(self, index):
        self.actions.pop(index, lambda: None)()
        return self.model(index)

    def commit_with_peer(self):
        self.federation.submit_peer_update(share=1 / 2)
        return self.federation.commit_updates(2)

    def merge_peer_update(self):
        wait_for_merge(self.get_site(), self.commit_with_peer())


class PeerFederation(StepFederation):
    def __init__(self, directory):
        super().__init__(directory)
        self.peer = self.enter_context(Client(self.enroll_site()))
        self.expected_values = np.zeros(ELEMENT_COUNT)[PEER_ELEMENTS]
        self.first_indexes = itertools.count(step=16)
        self.generator = np.random.default_rng(SEED)

    def submit_peer_update(self, share):
        base = self.peer.fetch_version(timeout=TIMEOUT)
        change = self.generator.normal(scale=0.05, size=len(self.expected_values))
        base.tensors["common"][PEER_ELEMENTS] += change
        self.expected_values += share * change
        self.peer.submit_update(base, base.tensors, {"common": 1}, timeout=TIMEOUT)

    def commit_peer_update(self):
        self.submit_peer_update(share=1)
        self.commit_updates()


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with PeerFederation(tmp_path_factory.mktemp("matrix")) as federation:
        yield federation


def list_cases():
    """Draw one ending for each trainer and optimizer, or all with BLOCKFED_FULL_MATRIX=1."""
    generator, common_names = random.Random(SEED), ["sgd", "lookahead", "schedule_free"]
    for train, optimizer_names in {
        train_in_rounds: [*common_names, "master_weights"],
        train_continuously: [*common_names, "master_weights"],
        train_with_lightning: [*common_names, "ema_first", "ema_last"],
        train_with_hugging_face: common_names,
    }.items():
        endings = generator.sample(list(ENDINGS), len(ENDINGS))
        pairs = zip(optimizer_names, itertools.cycle(endings))
        if os.environ.get("BLOCKFED_FULL_MATRIX"):
            pairs = itertools.product(optimizer_names, endings)
        yield from ((train, *pair) for pair in pairs)


@pytest.mark.parametrize(("train", "optimizer_name", "ending"), list(list_cases()))
def test_peer_change_survives_and_no_step_counts_twice(federation, train, optimizer_name, ending):
    job, (step_count, error) = Job(federation, optimizer_name), ENDINGS[ending]
    start = next(federation.first_indexes)
    stop = start + step_count
    federation.cluster.close_round(TIMEOUT)  # an earlier case may have failed
    federation.expected_values = federation.fetch_version().tensors["common"][PEER_ELEMENTS]

    def raise_error():
        raise error

    job.actions = {stop: raise_error}
    if train is not train_in_rounds:
        job.actions[start + STEPS_PER_ROUND] = job.merge_peer_update
        job.actions[start + 2 * STEPS_PER_ROUND] = federation.wait_until_accepted
    federation.commit_peer_update()
    with pytest.raises(type(error)) if error else contextlib.nullcontext():
        train(job, range(start, stop + bool(error)))
    job.actions = {}
    end_failed_run(job.directory)  # else the next job would start with that run's update pending
    federation.cluster.close_round(TIMEOUT)
    federation.commit_peer_update()
    earlier_values = federation.fetch_version().tensors["common"]
    train(job, range(stop + 1, stop + 4))
    federation.commit_updates()

    values = federation.fetch_version().tensors["common"]
    assert_allclose(values[PEER_ELEMENTS], federation.expected_values, atol=1e-5)
    assert (values[start : stop + 4] <= 1 + 1e-5).all()
    assert (values[:stop] >= earlier_values[:stop] - 1e-5).all()
    sees_exit = train in (train_continuously, train_with_lightning)
    is_orderly = not error or (ending == "exit" and sees_exit) or train is train_with_hugging_face
    assert (values[start : stop if is_orderly else start + STEPS_PER_ROUND] > 0).all()
    assert (values[stop + 1 : stop + 4] > 0).all()


@pytest.mark.parametrize(
    "train", [train_in_rounds, train_continuously, train_with_lightning, train_with_hugging_face]
)
def test_checkpoint_restored_after_joining_is_neither_sent_nor_saved(federation, train):
    job = Job(federation, "sgd")
    job.actions = {1: lambda: job.model.load_state_dict(StepModel().state_dict())}
    federation.commit_peer_update()

    with pytest.raises(StaleWeightsError, match="'common'"):
        train(job, range(3))

    assert not any(federation.operator.get_status(TIMEOUT).update_counts.values())
    assert {path.stem for path in job.directory.glob("*.safetensors")} == {"private"}
