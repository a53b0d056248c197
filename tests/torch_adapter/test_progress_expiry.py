"""Held progress in a saved file expires as it would in a running job."""

import pytest

from blockfed.torch import join_federation
from blockfed.torch.termination import EXIT_STATUS
from tests.torch_adapter.step_model import TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_resume import run_job, run_round
from tests.torch_adapter.test_termination import (
    start_process,  # noqa: F401
    terminate_and_wait,
    wait_for_exit_code,
)

MERGED_WITH_LATER_STEPS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the file does not separate it from the later steps"
)


def terminate_round(site_directory, has_step):
    model = StepModel()
    for _ in join_federation(model, site_directory):
        if has_step:
            train_step(model, 1)
        terminate_and_wait()


@pytest.mark.parametrize("has_step", [False, pytest.param(True, marks=MERGED_WITH_LATER_STEPS)])
def test_held_progress_expires_after_sigterm(federation, start_process, has_step):  # noqa: F811
    run_round(site_directory := federation.enroll_site(), [0])
    federation.commit_updates()  # holds `rare`
    process = start_process(terminate_round, site_directory, has_step)
    if (exit_code := wait_for_exit_code(process)) != EXIT_STATUS:
        pytest.fail(f"the job ended with {exit_code=}")
    for _ in range(2):  # step 0 is then 3 rounds old, and max_staleness is 2
        federation.cluster.close_round(TIMEOUT)

    assert run_job(site_directory).rare[0].item() == 0
