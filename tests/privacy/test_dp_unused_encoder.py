"""Layers that change their buffers in training mode, in the encoder of another site's modality."""

import contextlib
import uuid

import pytest
import torch
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.site.privacy.policy import PolicyError
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model
from tests.privacy.dp_support import count_charged_steps, create_trainer, require_privacy

CONFIG = """
name = "test"
rounds = { min_contributors = 1, duration_seconds = 86400 }
blocks = [
    { name = "xray", tensors = ["xray.*"], modalities = ["xray"] },
    { name = "mri", tensors = ["mri.*"], modalities = ["mri"] },
]
"""
LAYER_INDEXES = range(3)

pytestmark = pytest.mark.filterwarnings("ignore:Full backward hook")


def create_model():
    encoder = nn.Sequential(
        nn.InstanceNorm1d(2, track_running_stats=True),
        nn.utils.spectral_norm(nn.Linear(64, 64)),
        nn.utils.parametrizations.spectral_norm(nn.Linear(64, 64)),
    )
    return nn.ModuleDict({"xray": nn.Linear(4, 1), "mri": encoder.requires_grad_(False)})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("federation")
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(create_model(), paths[1], paths[0])
    with LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1) as cluster:
        yield cluster


def enroll_site(cluster, *modalities):
    return require_privacy(cluster.enroll_site(uuid.uuid4().hex, modalities=modalities))


def test_encoder_of_another_modality_may_be_in_training_mode(cluster):
    model, directory = create_model(), enroll_site(cluster, "xray")
    trainer = create_trainer(model, directory, None, lambda x: model.xray(x)[:, 0])

    with contextlib.closing(join_federation(model, directory)) as loop:
        training_round = next(loop)
        model.train()
        assert trainer.take_step()
        assert training_round.submit(trainer.example_counts)
    assert training_round.declared_counts.keys() == {"xray"}

    cluster.close_round()
    with join_continuously(model, directory, trainer.example_counts) as site:
        assert trainer.take_step()
        site.finish_step()


@pytest.mark.parametrize("index", LAYER_INDEXES)
def test_encoder_of_an_own_modality_is_refused_before_any_charge(cluster, index):
    model, directory = create_model(), enroll_site(cluster, "xray", "mri")
    trainer = create_trainer(model, directory, None, lambda x: model.xray(x)[:, 0])

    with contextlib.closing(join_federation(model, directory)) as loop:
        next(loop)
        model.eval().mri[index].train()
        with pytest.raises((ConfigurationError, PolicyError), match=r"call eval\(\)"):
            trainer.take_step()
    assert count_charged_steps(directory) == 0


@pytest.mark.parametrize("index", LAYER_INDEXES)
def test_call_of_such_an_encoder_stops_the_step_and_the_update(cluster, monkeypatch, index):
    def compute_losses(batch):
        model.mri[index](batch[:, :2, None].expand(-1, 2, 64))
        return model.xray(batch)[:, 0]

    monkeypatch.setattr("blockfed.torch.dp.sample_indexes", lambda size, _: list(range(size)))
    model, directory = create_model(), enroll_site(cluster, "xray")
    trainer = create_trainer(model, directory, None, compute_losses)

    with contextlib.closing(join_federation(model, directory)) as loop:
        training_round, weight = next(loop), model.xray.weight.clone()
        for _ in range(2):
            with pytest.raises(PolicyError, match=f"mri.{index}.* without the noise"):
                trainer.take_step()
        with pytest.raises(PolicyError, match="without the noise"):
            training_round.submit(trainer.example_counts)
    assert torch.equal(model.xray.weight, weight)
    assert count_charged_steps(directory) == 1
