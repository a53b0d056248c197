"""Training after the withdrawal of an update that the leader has accepted. See README.md."""

import pytest

from blockfed.torch import join_continuously
from tests.torch_adapter.conftest import federation, shared_federation  # noqa: F401
from tests.torch_adapter.step_model import StepModel, train_steps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_next_job_keeps_its_steps_after_a_withdrawal(federation):  # noqa: F811
    def run_job(index):
        with join_continuously(model := StepModel(), directory, {"rare": 100}, timeout=8) as site:
            train_steps(site, model, [index])

    directory = federation.enroll_site()
    run_job(0)
    federation.wait_until_accepted()
    (directory / "policy.toml").write_text("round_counts_to = 7")
    for index in (1, 2):  # the first of these jobs runs in the round of the accepted update
        run_job(index)
        federation.commit_updates()

    assert all(federation.fetch_values("common", 3))
