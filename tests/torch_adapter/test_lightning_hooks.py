"""The Lightning callback's steps, metrics, nested runs and termination."""

import copy
import gc
import operator
import signal
import sys

import pytest
import torch
from safetensors.torch import load_file
from torch.nn.utils import prune

from blockfed import BlockfedError, Client
from blockfed.errors import ConfigurationError
from blockfed.torch import ModelMismatchError
from tests.torch_adapter.step_model import COUNTS, TIMEOUT
from tests.torch_adapter.test_lightning import StepModule, lightning


class LoggingModule(StepModule):
    def training_step(self, batch, batch_index):
        self.log_dict({"train/Loss": float(batch_index), "accuracy": 0.5})
        return super().training_step(batch, batch_index)

    def validation_step(self, batch, batch_index):
        self.log("total", self.network.common.sum())


class ManualModule(StepModule):
    def __init__(self, has_optimizer):
        super().__init__()
        self.automatic_optimization, self.has_optimizer = False, has_optimizer

    def training_step(self, batch, batch_index):
        self.zero_grad()
        self.manual_backward(super().training_step(batch, batch_index))
        if self.has_optimizer:
            self.optimizers(use_pl_optimizer=False).step()
        else:
            self.network.common.data -= self.network.common.grad


class TerminatedModule(StepModule):
    def on_train_batch_start(self, batch, batch_index):
        if batch_index == 1:
            signal.raise_signal(signal.SIGTERM)  # Lightning's handler receives it


def build_trainer(site_directory=None, counts=COUNTS, **options):
    from blockfed.torch.lightning import FederationCallback

    options |= {"select_module": operator.attrgetter("network"), "timeout": TIMEOUT}
    return lightning.Trainer(
        accelerator="cpu",
        callbacks=[FederationCallback(site_directory, counts, **options)] if site_directory else [],
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        max_epochs=1,
    )


@pytest.fixture
def loader():
    return torch.utils.data.DataLoader(range(3))


@pytest.mark.parametrize("has_optimizer", [False, True])
def test_manual_steps_are_submitted(federation, loader, has_optimizer):
    build_trainer(federation.enroll_site()).fit(ManualModule(has_optimizer), loader)
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.step_count == 3
    assert federation.fetch_values("common", 4) == [1, 1, 1, 0]


@pytest.mark.parametrize(
    ("options", "expected_metrics"),
    [({}, {"train/Loss": 2}), ({"metric_names": ["acc*"]}, {"accuracy": 0.5})],
)
def test_only_selected_metrics_are_reported(federation, loader, options, expected_metrics):
    build_trainer(federation.enroll_site(), **options).fit(LoggingModule(), loader)
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.metrics == expected_metrics


@pytest.mark.parametrize("is_same_trainer", [False, True])
def test_nested_validation_names_the_alternatives(federation, loader, is_same_trainer):
    def validate_module(site):
        (trainer if is_same_trainer else build_trainer()).validate(module, loader)

    module = LoggingModule()
    trainer = build_trainer(federation.enroll_site(), on_version=validate_module)
    with pytest.raises(BlockfedError, match="deepcopy"):
        trainer.fit(module, loader)


def test_another_trainer_validates_a_copy(federation, loader):
    def validate_copy(site):
        results.extend(build_trainer().validate(copy.deepcopy(module), loader, verbose=False))

    module, results = LoggingModule(), []
    build_trainer(federation.enroll_site(), on_version=validate_copy).fit(module, loader)
    federation.commit_updates()

    assert results == [{"total": 0}]
    assert federation.fetch_values("common", 4) == [1, 1, 1, 0]


def test_sigterm_submits_the_progress_and_restores_the_handler(federation, loader):
    gc.collect()  # ends the loops that earlier tests left open, which would keep the request
    handler = signal.getsignal(signal.SIGTERM)
    with pytest.raises(SystemExit):
        build_trainer(federation.enroll_site()).fit(TerminatedModule(), loader)
    federation.commit_updates()

    assert federation.fetch_values("common", 3) == [1, 1, 0]
    assert signal.getsignal(signal.SIGTERM) == handler


class TerminatedValidationModule(StepModule):
    def validation_step(self, batch, batch_index):
        if not self.trainer.sanity_checking:
            signal.raise_signal(signal.SIGTERM)


class FailingExitModule(TerminatedValidationModule):
    def on_validation_batch_end(self, *_):
        if self.trainer.received_sigterm:
            sys.exit(1)  # after Lightning's own exit with status 0, its launcher waits forever


class SwappingModule(TerminatedValidationModule):
    def on_validation_start(self):
        for parameter in self.parameters():
            parameter.data /= 2


class PruningModule(StepModule):
    """SIGTERM follows a validation with an edit that no `finish_step` has confirmed."""

    def validation_step(self, batch, batch_index):
        pass

    def on_validation_start(self):
        for parameter in self.parameters():
            parameter.data[0] = 0

    def on_validation_end(self):
        if not self.trainer.sanity_checking:
            signal.raise_signal(signal.SIGTERM)


@pytest.mark.parametrize(
    ("module_class", "average_index", "expected_values"),
    [
        (TerminatedValidationModule, 0, [1, 1, 1, 0]),
        (TerminatedValidationModule, 1, [1, 1, 1, 0]),
        (SwappingModule, None, [1, 1, 1, 0]),
        (PruningModule, None, [1, 1, 1, 0]),
    ],
)
def test_sigterm_undoes_the_edit_of_a_validation(
    federation, loader, module_class, average_index, expected_values
):
    trainer = build_trainer(site_directory := federation.enroll_site())
    if average_index is not None:
        trainer.callbacks.insert(average_index, lightning.pytorch.callbacks.WeightAveraging())
    with pytest.raises(SystemExit):
        trainer.fit(module_class(), loader, loader)
    federation.commit_updates()

    private_values = load_file(site_directory / "private.safetensors")["local"][:4].tolist()
    assert federation.fetch_values("common", 4) == private_values == expected_values


@pytest.mark.usefixtures("master_port")
def test_sigterm_undoes_the_average_in_a_spawned_rank(federation, loader):
    """Lightning calls `on_exception` only in the launcher's process."""
    callbacks = build_trainer(federation.enroll_site()).callbacks[:1]
    trainer = lightning.Trainer(
        accelerator="cpu",
        strategy="ddp_spawn",
        devices=1,
        callbacks=[*callbacks, lightning.pytorch.callbacks.WeightAveraging()],
        logger=False,
        enable_checkpointing=False,
        max_epochs=1,
        use_distributed_sampler=False,
    )
    with pytest.raises(torch.multiprocessing.ProcessExitedException):
        trainer.fit(FailingExitModule(), loader, loader)
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [1, 1, 1, 0]


class SwappingCallback(lightning.pytorch.Callback):
    def on_validation_start(self, trainer, module):
        self.state = copy.deepcopy(module.state_dict())
        for parameter in module.parameters():
            parameter.data.div_(2).add_(1e-9)

    def on_validation_end(self, trainer, module, *_):
        module.load_state_dict(self.state)


class RestoringCallback(SwappingCallback):
    on_exception = SwappingCallback.on_validation_end


class LoggingCallback(lightning.pytorch.Callback):
    def on_validation_start(self, *_):
        pass

    on_exception = on_validation_start


@pytest.mark.parametrize("index", [0, 1])
def test_callback_without_an_edit_does_not_disable_the_backup(federation, loader, index):
    trainer = build_trainer(federation.enroll_site())
    trainer.callbacks.insert(index, LoggingCallback())
    with pytest.raises(SystemExit):
        trainer.fit(SwappingModule(), loader, loader)
    federation.commit_updates()

    assert federation.fetch_values("common", 3) == [1, 1, 1]


class BufferSwappingCallback(lightning.pytorch.Callback):
    def on_validation_start(self, trainer, module):
        module.network.running_mean += 1

    def on_validation_end(self, trainer, module, *_):
        module.network.running_mean -= 1

    on_exception = on_validation_end


class MergingCallback(lightning.pytorch.Callback):
    def on_validation_start(self, trainer, module):
        self.base = module.network.local.detach().clone()
        module.network.local.data += module.network.common.data

    def on_validation_end(self, trainer, module, *_):
        module.network.local.data.copy_(self.base)

    on_exception = on_validation_end


@pytest.mark.parametrize("callback_class", [BufferSwappingCallback, MergingCallback])
def test_backup_keeps_values_that_a_callback_restored(federation, loader, callback_class):
    trainer, module = build_trainer(federation.enroll_site()), TerminatedValidationModule()
    trainer.callbacks.insert(0, callback_class())
    if callback_class is MergingCallback:
        trainer.callbacks.append(lightning.pytorch.callbacks.WeightAveraging())
    module.network.register_buffer("running_mean", torch.zeros(1), persistent=False)
    module.network.local.requires_grad_(False)

    def shift_base(*_):
        module.network.local.data.fill_(2)

    module.on_train_batch_start = shift_base
    with pytest.raises(SystemExit):
        trainer.fit(module, loader, loader)
    federation.commit_updates()

    assert module.network.running_mean.tolist() == [0]
    assert module.network.local[:3].tolist() == [2, 2, 2]


@pytest.mark.parametrize(
    ("callback_class", "index"),
    [(RestoringCallback, 0), (SwappingCallback, 0), (SwappingCallback, 1)],
)
def test_sigterm_undoes_a_callbacks_swap_beside_a_frozen_parameter(
    federation, loader, callback_class, index
):
    trainer, module = build_trainer(federation.enroll_site()), TerminatedValidationModule()
    trainer.callbacks.insert(index, callback_class())
    module.network.local.requires_grad_(False)
    with pytest.raises(SystemExit):
        trainer.fit(module, loader, loader)
    federation.commit_updates()

    assert federation.fetch_values("common", 3) == [1, 1, 1]


class ImageListModule(StepModule):
    def training_step(self, batch, batch_index):
        return self.network(batch_index)


@pytest.mark.parametrize(
    ("count_examples", "expected_count"), [(None, 20), (lambda batch: {"rare": 2}, 6)]
)
def test_list_of_images_counts_each_image(federation, count_examples, expected_count):
    images = [torch.zeros(1, 5, 5)] * 20
    loader = torch.utils.data.DataLoader(images, 8, collate_fn=lambda rows: {"images": rows})
    options = {"count_examples": count_examples} if count_examples else {}
    trainer = build_trainer(federation.enroll_site(), {"rare": 20}, **options)
    trainer.fit(ImageListModule(), loader)
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.trained_counts == {"rare": expected_count}


class CommonModule(StepModule):
    def training_step(self, batch, batch_index):
        return -self.network.common[batch_index]  # the loss omits the other blocks


def create_packed_loader(loader_type=torch.utils.data.DataLoader, **options):
    """Its batches have 2, 1 and 4 examples of 3 tokens."""
    examples, indexes = list(torch.arange(21).view(7, 3)), [[0, 1], [2], [3, 4, 5, 6]]
    return loader_type(examples, batch_sampler=indexes, collate_fn=torch.cat, **options)


class GeneratorLoader(torch.utils.data.DataLoader):
    def __iter__(self):
        yield from super().__iter__()


class LoaderReadingModule(ImageListModule):
    def on_train_batch_end(self, *_):
        if not self.trainer.train_dataloader.persistent_workers:
            list(self.trainer.train_dataloader)


AMBIGUOUS_LOADERS = {  # each has 7 examples of 3 tokens
    "own_iterator": lambda: create_packed_loader(GeneratorLoader),
    "out_of_order": lambda: create_packed_loader(num_workers=1, in_order=False),
    "several": lambda: {"tokens": create_packed_loader()},
    "batch_as_item": lambda: torch.utils.data.DataLoader(
        [torch.zeros(7, 3)], collate_fn=operator.itemgetter(0)
    ),
}


@pytest.mark.parametrize("kind", AMBIGUOUS_LOADERS)
def test_unknown_batch_size_needs_count_examples(federation, kind):
    def count_examples(batch):
        return {"rare": (batch["tokens"] if kind == "several" else batch).numel() // 3}

    directory, module, counts = federation.enroll_site(), ImageListModule(), {"rare": 30}
    trainer = build_trainer(directory, counts)
    with pytest.raises(ConfigurationError, match="pass count_examples"):
        trainer.fit(module, AMBIGUOUS_LOADERS[kind]())
    assert trainer.global_step == 0

    trainer = build_trainer(directory, counts, count_examples=count_examples)
    trainer.fit(module, AMBIGUOUS_LOADERS[kind]())
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.trained_counts == {"rare": 7}


@pytest.mark.xfail(raises=ConfigurationError, strict=True, reason="the batch size is unknown")
@pytest.mark.parametrize("kind", ["own_iterator", "out_of_order", "batch_as_item"])
def test_ambiguous_loader_is_counted_without_count_examples(federation, kind):
    trainer = build_trainer(federation.enroll_site(), {"rare": 30})
    trainer.fit(ImageListModule(), AMBIGUOUS_LOADERS[kind]())
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.trained_counts == {"rare": 7}


def test_unwrapped_item_counts_as_one_example(federation):
    loader = torch.utils.data.DataLoader(torch.zeros(3, 5), collate_fn=operator.itemgetter(0))
    build_trainer(federation.enroll_site(), {"rare": 6}).fit(ImageListModule(), loader)
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.trained_counts == {"rare": 3}


@pytest.mark.parametrize("options", [{}, {"num_workers": 1, "persistent_workers": True}])
def test_tokens_of_a_packed_batch_are_not_examples(federation, options):
    trainer = build_trainer(federation.enroll_site(), {"rare": 7})
    trainer.fit_loop.max_epochs, trainer.limit_train_batches = 2, 2
    trainer.fit(LoaderReadingModule(), create_packed_loader(**options))
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.trained_counts == {"rare": 6}


class DelayedExamples:
    """Example 0 is returned only after the trainer has received another worker's batch."""

    def __init__(self):
        self.has_trained = torch.multiprocessing.Event()

    def __getitem__(self, index):
        assert index or self.has_trained.wait(TIMEOUT)
        return torch.zeros(3)


class NotifyingModule(ImageListModule):
    def on_train_batch_end(self, *_):
        self.trainer.train_dataloader.dataset.has_trained.set()


class SizedDelayedExamples(DelayedExamples):
    def __len__(self):
        return 5


@pytest.mark.parametrize("collate_fn", [torch.stack, torch.cat])
def test_short_batch_out_of_order_counts_each_example_once(federation, collate_fn):
    """The batch with 1 example overtakes the one with 4. `torch.cat` packs their tokens."""
    loader = torch.utils.data.DataLoader(
        SizedDelayedExamples(), 4, num_workers=2, collate_fn=collate_fn, in_order=False
    )
    build_trainer(federation.enroll_site(), {"rare": 5}).fit(NotifyingModule(), loader)
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.trained_counts == {"rare": 5}


def fit_with_pruning(site_directory, loader):
    module, trainer = StepModule(), build_trainer(site_directory)
    parameters = [(module.network, "common")]
    pruning = lightning.pytorch.callbacks.ModelPruning(
        "l1_unstructured", parameters, amount=1, use_lottery_ticket_hypothesis=False
    )
    trainer.callbacks.append(pruning)
    trainer.fit(module, loader)


@pytest.mark.xfail(raises=ModelMismatchError, strict=True, reason="pruning renames the parameter")
def test_steps_under_model_pruning_are_submitted(federation, loader):
    fit_with_pruning(federation.enroll_site(), loader)
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [1, 1, 1, 0]


def test_steps_under_model_pruning_are_saved_and_refused(federation, loader):
    site_directory = federation.enroll_site()
    with pytest.raises(ModelMismatchError, match=r"prune\.remove"):
        fit_with_pruning(site_directory, loader)

    assert load_file(site_directory / "private.safetensors")["local"][:4].tolist() == [1, 1, 1, 0]
    unsubmitted = load_file(site_directory / "unsubmitted.safetensors")
    assert unsubmitted["common"][:4].tolist() == [1, 1, 1, 0]
    federation.cluster.close_round(TIMEOUT)
    assert federation.fetch_values("common", 4) == [0] * 4


class PermanentPruningModule(StepModule):
    def on_train_epoch_end(self):
        prune.remove(self.network, "common")


@pytest.mark.parametrize(
    ("module_class", "epoch_count"), [(StepModule, 1), (PermanentPruningModule, 2)]
)
def test_model_pruning_works_if_no_snapshot_sees_a_mask(
    federation, loader, module_class, epoch_count
):
    module, trainer = module_class(), build_trainer(federation.enroll_site())
    parameters = [(module.network, "common")]
    pruning = lightning.pytorch.callbacks.ModelPruning(
        "l1_unstructured", parameters, amount=1, use_lottery_ticket_hypothesis=False
    )
    trainer.callbacks.insert(0, pruning)
    trainer.fit_loop.max_epochs = epoch_count
    trainer.fit(module, loader)
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [epoch_count] * 3 + [0]


class ResumedSampler(torch.utils.data.SequentialSampler):
    def __iter__(self):
        return iter(range(4, len(self)))


@pytest.mark.parametrize(
    ("sampler", "expected_count"),
    [(None, 8), (ResumedSampler(range(9)), 5), (range(9), 8)],
    ids=["default", "resumed", "custom"],
)
@pytest.mark.parametrize("worker_count", [0, 2])
def test_resumed_epoch_counts_its_last_batch(
    federation, tmp_path, sampler, expected_count, worker_count
):
    """Lightning runs 2 of the 3 batches. Unless the sampler resumes, those are the full ones."""
    examples, path = list(torch.zeros(9, 5)), tmp_path / "step.ckpt"
    loader = torch.utils.data.DataLoader(
        examples, 4, sampler=sampler, num_workers=worker_count, collate_fn=torch.cat
    )
    trainer = build_trainer()
    trainer.fit_loop.epoch_loop.max_steps = 1
    trainer.callbacks.append(
        lightning.pytorch.callbacks.LambdaCallback(
            on_train_batch_end=lambda *_: trainer.save_checkpoint(path)
        )
    )
    trainer.fit(ImageListModule(), loader)
    resumed_trainer = build_trainer(federation.enroll_site(), {"rare": 9})
    resumed_trainer.fit(ImageListModule(), loader, ckpt_path=path)
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.step_count == 2
    assert update.trained_counts == {"rare": expected_count}


def test_rounding_of_an_average_declares_no_untrained_block(federation):
    with Client(federation.enroll_site()) as first, Client(federation.enroll_site()) as second:
        for client in (first, second):
            base = client.fetch_version(timeout=TIMEOUT)
            client.submit_update(base, {"rare": torch.randn(4096).numpy()}, COUNTS)
        federation.commit_updates(2)
    trainer = build_trainer(federation.enroll_site())
    trainer.callbacks.insert(0, lightning.pytorch.callbacks.EMAWeightAveraging())
    trainer.fit(CommonModule(), torch.utils.data.DataLoader(range(50)))
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates

    assert update.example_counts.keys() == {"common"}
