import operator

import pytest
import torch

from tests.torch_adapter.step_model import TIMEOUT, StepFederation, StepModel

lightning = pytest.importorskip("lightning")


class StepModule(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network = StepModel()

    def training_step(self, batch, batch_index):
        return self.network(batch).sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1)


def fit_module(site_directory, indexes, checkpoint_path=None, **options):
    from blockfed.torch.lightning import FederationCallback

    callback = FederationCallback(
        site_directory, {"rare": 100}, select_module=operator.attrgetter("network"), timeout=TIMEOUT
    )
    trainer = lightning.Trainer(
        accelerator="cpu",
        callbacks=[callback],
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        default_root_dir=site_directory,
        **{"max_epochs": 1} | options,
    )
    trainer.fit(StepModule(), torch.utils.data.DataLoader(indexes), ckpt_path=checkpoint_path)
    return trainer


def test_resumed_checkpoint_does_not_count_again(tmp_path):
    with StepFederation(tmp_path) as federation:
        site_directory, checkpoint_path = federation.enroll_site(), tmp_path / "last.ckpt"
        trainer = fit_module(site_directory, [0, 1, 2, 3], accumulate_grad_batches=2)
        trainer.save_checkpoint(checkpoint_path)
        federation.commit_updates()
        (update,) = federation.operator.get_record(1).ledger.updates
        assert update.step_count == 2
        assert update.trained_counts == {"rare": 4}
        assert federation.fetch_values("common", 5) == [0.5] * 4 + [0]
        federation.operator.roll_back(0, TIMEOUT)

        fit_module(federation.enroll_site(), [4], checkpoint_path, max_epochs=2)
        federation.commit_updates()

        assert federation.fetch_values("common", 5) == [0] * 4 + [1]


@pytest.mark.usefixtures("master_port")
def test_ddp_spawn_submits_the_training_of_both_ranks(tmp_path):
    with StepFederation(tmp_path) as federation:
        fit_module(federation.enroll_site(), [0, 1, 2, 3], strategy="ddp_spawn", devices=2)
        federation.commit_updates()

        (update,) = federation.operator.get_record(1).ledger.updates
        assert update.trained_counts == {"rare": 4}
        assert federation.fetch_values("common", 5) == [0.5] * 4 + [0]
