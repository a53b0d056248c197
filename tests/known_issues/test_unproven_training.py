"""Training that is sent although it had no data, too little, or has counted. See README.md."""

import contextlib
import shutil

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from blockfed import Client, PolicyError
from blockfed.torch import join_continuously
from blockfed.torch.loops.callback import ContinuousCallback
from tests.torch_adapter.conftest import federation, shared_federation  # noqa: F401
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step, train_steps
from tests.torch_adapter.test_layer_inputs import (
    ALL_BLOCKS,
    PLACEHOLDERS,
    Encoder,
    create_site,  # noqa: F401
    generate_batches,
)
from tests.torch_adapter.test_replaced_training import read_next_job


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("positions cannot be told from categorical data")
def test_placeholder_beside_varying_positions_is_left_out(create_site):  # noqa: F811
    site = create_site(encoder := nn.ModuleList([Encoder(0), nn.Embedding(100, 8)]))

    def encode(rows, _):
        return encoder[0](rows) + encoder[1](torch.randint(100, (len(rows),)))

    if site.declare_blocks(encode, generate_batches([4] * 3)) != ALL_BLOCKS:
        pytest.fail("the round with data was not declared")
    assert site.declare_blocks(encode, [torch.zeros(4, 8)] * 3) == {"other"}


@expect_failure("the noise may be the other argument's data")
def test_placeholder_in_a_whole_batch_is_left_out_after_frozen_dropout(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    encoder.stem.requires_grad_(False)

    def encode(rows, other):
        return encoder({"xray": rows, "other": other})

    if site.declare_blocks(encode, generate_batches([4] * 3)) != ALL_BLOCKS:
        pytest.fail("the round with data was not declared")
    assert site.declare_blocks(encode, [PLACEHOLDERS["blank"].repeat(4, 1)] * 3) == {"other"}


@expect_failure("an operand between the layers may be data")
def test_placeholder_beside_a_varying_mask_is_left_out(create_site):  # noqa: F811
    site = create_site(encoder := Encoder(0.2))
    encoder.forward = lambda rows, mask: Encoder.forward(encoder, rows) * mask

    def encode(rows, other):
        return encoder(rows, other > 0)

    if site.declare_blocks(encode, generate_batches([4] * 3)) != ALL_BLOCKS:
        pytest.fail("the round with data was not declared")
    assert site.declare_blocks(encode, [torch.zeros(4, 8)] * 3) == {"other"}


@expect_failure("only the last counted base is compared with the directory's log")
def test_restored_progress_does_not_count_again_after_an_update(federation, tmp_path):  # noqa: F811
    model, directory = StepModel(), federation.enroll_site()
    with join_continuously(model, directory, COUNTS, steps_per_round=1) as site:
        train_steps(site, model, [0, 1])  # the second step is saved
    shutil.copytree(directory, backup_directory := tmp_path / "backup")
    federation.commit_updates()
    read_next_job(directory)
    federation.commit_updates()
    with Client(backup_directory) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        base.tensors["common"][-1] += 1
        client.submit_update(base, base.tensors, {"common": 1}, timeout=TIMEOUT)
    federation.commit_updates()

    assert read_next_job(backup_directory)[0] == [1, 0.5, 0]


@expect_failure("a trainer's callback does not see which rows have a modality")
def test_block_of_one_example_in_a_sorted_data_set_is_not_sent(federation):  # noqa: F811
    (directory := federation.enroll_site()).joinpath("policy.toml").write_text(
        "min_example_count = 20"
    )
    callback = ContinuousCallback(directory, {"rare": 300, "common": 3000})
    callback.start_training(model := StepModel(), DataLoader(range(3000)))
    train_step(model, 0)
    callback.batch_counter.add_batch(2701)  # only the last 300 rows have the modality "rare"
    callback.finish_step()
    callback.end_training()

    with Client(directory) as client:
        assert not client.pending_submissions


@expect_failure("a stored declaration does not show that its counts are estimates")
def test_stored_estimate_is_withdrawn_by_a_new_minimum(federation):  # noqa: F811
    callback = ContinuousCallback(
        directory := federation.enroll_site(), {"rare": 300, "common": 300}
    )
    callback.start_training(model := StepModel(), DataLoader(range(3000)))
    train_step(model, 0)
    callback.batch_counter.add_batch(1000)
    callback.finish_step()
    callback.end_training()

    (directory / "policy.toml").write_text("min_example_count = 20")
    with Client(directory) as client, contextlib.suppress(PolicyError):
        assert not [x.wait_until_accepted(TIMEOUT) for x in client.pending_submissions]
