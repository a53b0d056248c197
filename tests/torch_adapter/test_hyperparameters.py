"""Both loops give every rank the hyperparameters of its base version."""

import hashlib
from pathlib import Path

import torch

from blockfed import Operator
from blockfed.torch import join_continuously, join_federation
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, train_step
from tests.torch_adapter.test_data_parallel import start_rank


def follow_hyperparameters(rank, model, site_directory, federation_directory):
    observed, options = [], {"timeout": TIMEOUT, "training_script": __file__}

    def record_values(source):
        observed.append((source.hyperparameters.get("rate"), source.block_round_counts["common"]))

    def commit_rate(rate):
        if rank == 0:
            with Operator(federation_directory) as operator:
                operator.change_settings({"hyperparameters.rate": rate}, TIMEOUT)
                operator.close_round(TIMEOUT)

    for training_round in join_federation(model, site_directory, round_count=2, **options):
        record_values(training_round)
        train_step(model, len(observed))
        training_round.submit(COUNTS)
        commit_rate(len(observed) / 10)
    with join_continuously(
        model, site_directory, COUNTS, steps_per_round=1, on_version=record_values, **options
    ) as site:
        train_step(model, 3)
        site.finish_step()
        site.wait_for_upload()
        commit_rate(0.3)
        while len(observed) < 4:
            site.finish_step()

    assert observed == [(None, 0), (0.1, 1), (0.2, 2), (0.3, 3)]


def test_every_rank_follows_the_hyperparameters(federation, tmp_path):
    directories = tmp_path, federation.enroll_site(), federation.cluster.federation_directory

    torch.multiprocessing.spawn(start_rank, (follow_hyperparameters, *directories), nprocs=2)

    (script,) = federation.operator.build_model_card(timeout=TIMEOUT).scripts
    assert script.digest == hashlib.sha256(Path(__file__).read_bytes()).hexdigest()
    assert script.update_count == 3
