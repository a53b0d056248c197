"""Training that is lost because the policy withdraws an update. See docs/known-issues.md."""

import pytest

from blockfed import Client, PolicyError
from blockfed.torch import join_continuously
from tests.torch_adapter.conftest import (  # noqa: F401
    cluster,
    enroll_site,
    federation,
    shared_federation,
)
from tests.torch_adapter.step_model import StepModel, train_steps
from tests.torch_adapter.test_known_counts import store_update_of_040_without_log


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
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


@pytest.mark.xfail(strict=True, raises=PolicyError, reason="docs/known-issues.md")
def test_unsent_update_of_040_counts_without_the_egress_log(enroll_site, monkeypatch):  # noqa: F811
    store_update_of_040_without_log(directory := enroll_site(), monkeypatch)

    with Client(directory) as client:
        client.pending_submissions[0].wait_until_accepted(60)
