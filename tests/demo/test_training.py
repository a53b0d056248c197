import copy

import numpy as np
import pytest
import torch
from torch.nn.functional import binary_cross_entropy_with_logits

from blockfed.demo.evaluation import compute_auc
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.schedule import Schedule
from blockfed.demo.training import SiteTrainer, sample_batches


def train_with_plain_loop(model, site):
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.003)
    batches = sample_batches(0, site, round_number=1)
    for step in range(site.step_count):
        optimizer.zero_grad()
        logits = model({name: torch.tensor(rows[step]) for name, rows in batches.inputs.items()})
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
