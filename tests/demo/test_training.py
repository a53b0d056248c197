import copy
from dataclasses import replace

import numpy as np
import pytest
import torch
from torch.nn.functional import binary_cross_entropy_with_logits

from blockfed.demo.evaluation import compute_auc
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.schedule import Schedule
from blockfed.demo.training import SiteTrainer, sample_batches
from blockfed.torch import record_batch


def train_with_plain_loop(model, site, round_number=1, extra_step_count=0):
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.003)
    batches = sample_batches(0, site, round_number, extra_step_count)
    for step in range(len(batches)):
        optimizer.zero_grad()
        inputs = {name: torch.tensor(rows[step]) for name, rows in batches.inputs.items()}
        record_batch(model, inputs)
        logits = model(inputs)
        for task, rows in batches.labels.items():
            loss = binary_cross_entropy_with_logits(logits[task], torch.tensor(rows[step]))
            loss.backward(retain_graph=True)
        optimizer.step()
    return {name: p.detach().numpy() for name, p in model.named_parameters() if p.grad is not None}


def test_stacked_training_equals_one_plain_loop_per_site():
    federation = create_reference_federation(0, site_count=20, schedule=Schedule(round_count=1))

    updates = SiteTrainer(federation).run_jobs(federation.jobs, lambda _: {})

    assert len(updates) == 20
    for update in updates:
        expected_tensors = train_with_plain_loop(
            copy.deepcopy(federation.model), federation.sites[update.job.site_index]
        )
        assert update.tensors.keys() == expected_tensors.keys()
        for name, expected_values in expected_tensors.items():
            np.testing.assert_allclose(update.tensors[name], expected_values, atol=1e-4)


@pytest.mark.parametrize(
    ("next_base", "is_refused", "carry_factor", "is_kept"),
    [(1, False, 0.5, True), (1, True, 0, False), (13, False, 0.5, False), (14, False, 0, False)],
)
def test_continuous_site_carries_and_keeps_progress(next_base, is_refused, carry_factor, is_kept):
    federation = create_reference_federation(0, site_count=20, schedule=Schedule(round_count=1))
    trainer = SiteTrainer(replace(federation, exchange_step_count=5))
    job, model = federation.jobs[0], copy.deepcopy(federation.model)
    site = federation.sites[job.site_index]
    held_names = federation.tensor_names_by_block["encoder.report"]
    version = {n: v + 0.01 * (n not in held_names) for n, v in federation.initial_tensors.items()}
    snapshot = train_with_plain_loop(copy.deepcopy(model), site)
    live = train_with_plain_loop(copy.deepcopy(model), site, extra_step_count=5)
    merged = {name: version[name] + carry_factor * (live[name] - snapshot[name]) for name in live}
    merged |= {name: live[name] for name in held_names if is_kept}
    model.load_state_dict({name: torch.tensor(v) for name, v in merged.items()}, strict=False)

    trainer.run_jobs([job], lambda _: {})
    trainer.drop_progress([site.index] if is_refused else [])
    (update,) = trainer.run_jobs([replace(job, start_round=next_base + 1)], lambda _: version)

    for name, expected_values in train_with_plain_loop(model, site, next_base + 1).items():
        np.testing.assert_allclose(update.tensors[name], expected_values, atol=1e-4)


@pytest.mark.parametrize(
    ("scores", "expected_auc"),
    [
        pytest.param([1, 2, 3, 4], 1, id="separated"),
        pytest.param([4, 3, 2, 1], 0, id="reversed"),
        pytest.param([1, 3, 2, 4], 0.75, id="one_inverted_pair"),
        pytest.param([1, 1, 1, 1], 0.5, id="tied"),
    ],
)
def test_compute_auc_counts_correctly_ordered_pairs(scores, expected_auc):
    assert compute_auc(np.array(scores), np.array([0, 0, 1, 1])) == expected_auc
