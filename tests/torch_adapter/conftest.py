import gc
import uuid
from contextlib import closing

import pytest
import torch

from blockfed.testing import LocalCluster
from blockfed.testing.ports import PortReservations
from blockfed.torch import write_initial_model
from tests.torch_adapter.models import CONFIG, MODALITIES, MultimodalModel
from tests.torch_adapter.step_model import TIMEOUT, StepFederation


@pytest.fixture(autouse=True)
def seed_torch():
    torch.set_num_threads(1)
    torch.manual_seed(0)


@pytest.fixture
def master_port(monkeypatch):
    """Lightning releases the port that it chooses, and another test can take it."""
    with closing(PortReservations()) as ports:
        monkeypatch.setenv("MASTER_PORT", str(ports.reserve_port()))
        yield


def close_abandoned_loops():
    """A suspended loop in a reference cycle would connect and log during later tests."""
    gc.collect()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster for MultimodalModel. Tests share it, so each enrolls its own sites."""
    directory = tmp_path_factory.mktemp("federation")
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG)
    write_initial_model(MultimodalModel(), model_path, config_path)
    with LocalCluster(
        config_path, model_path, directory / "cluster", replica_count=1, worker_count=1
    ) as cluster:
        yield cluster
        close_abandoned_loops()


@pytest.fixture(scope="module")
def shared_federation(tmp_path_factory):
    """The guard's norms outlast a rollback, so it would compare the updates of unrelated tests."""
    rounds = "duration_seconds = 3600, max_norm_ratio = inf"
    with StepFederation(tmp_path_factory.mktemp("steps"), rounds) as federation:
        yield federation
        close_abandoned_loops()


@pytest.fixture
def federation(shared_federation):
    """Every value is zero, and the open round is empty."""
    shared_federation.cluster.close_round(TIMEOUT)
    shared_federation.operator.roll_back(0, TIMEOUT)
    return shared_federation


@pytest.fixture
def enroll_site(cluster):
    return lambda modalities=MODALITIES: cluster.enroll_site(
        uuid.uuid4().hex, modalities=modalities
    )
