"""A site does not resume the progress with which it has held a block as an outlier."""

import pytest

from blockfed import Client
from tests.torch_adapter.step_model import TIMEOUT, StepFederation, StepModel, train_step
from tests.torch_adapter.test_continuous import join_site


@pytest.mark.parametrize("is_outcome_lost", [False, True])
def test_next_job_starts_from_the_version(tmp_path, is_outcome_lost):
    with StepFederation(tmp_path) as federation:
        with join_site(model := StepModel(), directory := federation.enroll_site()) as site:
            train_step(model, 0)
            model.rare.data[0] = 10_000
            site.finish_step()
        federation.submit_rare_update()
        record = federation.operator.get_record(federation.commit_updates(2), TIMEOUT)
        assert record.ledger.blocks["rare"].outlier_sites == (directory.name,)
        if is_outcome_lost:
            with Client(directory) as client:
                assert client.pending_submissions[0].wait(TIMEOUT).outlier_blocks == ["rare"]

        with join_site(model := StepModel(), directory):
            assert not model.rare.any()
