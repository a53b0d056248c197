"""A site's next job continues the training that its last job could not submit."""

import contextlib
import functools
import random
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch.testing import assert_close

from blockfed import Client, ConfigurationError
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.torch import join_continuously, join_federation
from tests.torch_adapter.models import MultimodalModel, copy_state, make_inputs, train_model
from tests.torch_adapter.step_model import (
    COUNTS,
    TIMEOUT,
    StepFederation,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)
from tests.torch_adapter.test_continuous import join_site
from tests.torch_adapter.test_federation import fetch_state, select_floats


def run_job(site_directory, indexes=(), **options):
    """The first two steps of a round form its update."""
    model = StepModel()
    with join_site(model, site_directory, **options) as site:
        train_steps(site, model, indexes)
    return model


def run_round(site_directory, indexes=()):
    model = StepModel()
    for training_round in join_federation(model, site_directory, timeout=TIMEOUT):
        for index in indexes:
            train_step(model, index)
        training_round.submit(COUNTS)
        break


@pytest.mark.parametrize("run_next_job", [run_job, run_round])
@pytest.mark.parametrize("is_outcome_lost", [False, True])
def test_next_job_submits_later_steps_and_held_blocks_once(
    federation, caplog, run_next_job, is_outcome_lost
):
    run_job(site_directory := federation.enroll_site(), range(4))
    assert "the last 2 steps are in no update yet" in caplog.text
    federation.commit_updates()
    if is_outcome_lost:
        with Client(site_directory) as client:
            for submission in client.pending_submissions:
                submission.wait(TIMEOUT)

    for index in (4, 5):
        run_next_job(site_directory, [index])
        federation.submit_rare_update()
        federation.commit_updates(2)

    assert federation.fetch_values("common", 7) == [1, 1, 0.5, 0.5, 1, 1, 0]
    assert federation.fetch_values("rare", 7) == [0.5] * 6 + [0]
    assert is_outcome_lost or "held blocks: ['rare']" in caplog.text


def test_jobs_of_one_round_continue_each_other(federation):
    run_job(site_directory := federation.enroll_site(), [0])
    assert run_job(site_directory, [1]).common[:3].tolist() == [1, 1, 0]

    model = StepModel()
    with join_site(model, site_directory) as site:
        assert model.common[:3].tolist() == [1, 1, 0]
        wait_for_merge(site, federation.commit_updates())
    federation.submit_rare_update()
    federation.commit_updates(2)

    assert federation.fetch_values("common", 3) == [1, 0.5, 0]
    assert federation.fetch_values("rare", 3) == [0.5, 0.5, 0]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
def test_model_with_buffers_resumes_exactly(cluster, enroll_site, dtype):
    site_directory, counts, states = enroll_site(), {"report": 16, "xray": 16}, []
    for job_index in range(4):
        if job_index == 3:
            cluster.close_round(TIMEOUT)
        model = MultimodalModel().to(dtype)
        with join_continuously(model, site_directory, counts, timeout=TIMEOUT) as site:
            states.append(select_floats(copy_state(model)))
            train_model(model, make_inputs(dtype=dtype))
            site.finish_step()
        states.append(select_floats(copy_state(model)))
    version, name = fetch_state(enroll_site()), "fusion.0.weight"
    cluster.close_round(TIMEOUT)

    assert_close([states[2], states[4]], [states[1], states[3]], rtol=0, atol=0)
    carry = (states[5][name].float() - states[1][name].float()) / 2
    assert_close(states[6][name], (version[name] + carry).to(dtype))


def test_random_sequence_of_jobs_counts_each_step_once(federation):
    generator, site_directory, step_count = random.Random(0), federation.enroll_site(), 0
    run_unlimited = functools.partial(run_job, steps_per_round=None)
    for _ in range(6):
        for run in [generator.choice([run_job, run_round])] + [run_unlimited] * generator.randrange(
            3
        ):
            start, step_count = step_count, step_count + generator.randint(1, 4)
            run(site_directory, range(start, step_count))
        federation.commit_updates()
    run_job(site_directory, [step_count])
    federation.commit_updates()

    assert set(federation.fetch_values("common", step_count)) == {0.5, 1}


def test_failed_and_concurrent_jobs_leave_the_progress_to_one_job(federation, caplog):
    run_job(site_directory := federation.enroll_site(), range(3))
    federation.commit_updates()

    with contextlib.suppress(MemoryError), join_site(model := StepModel(), site_directory) as site:
        assert run_job(site_directory).common[2] == 0
        train_steps(site, model, [3])
        raise MemoryError
    run_job(site_directory)
    federation.commit_updates()

    assert "the last 1 steps are dropped: the job ended with MemoryError" in caplog.text
    assert federation.fetch_values("common", 4) == [1, 1, 0.5, 0]


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_obsolete_progress_is_dropped_with_a_warning(federation, caplog, is_rolled_back):
    run_job(site_directory := federation.enroll_site(), range(3))
    federation.commit_updates()
    if is_rolled_back:
        federation.operator.roll_back(0, TIMEOUT)
    for _ in range(0 if is_rolled_back else 3):
        federation.cluster.close_round(TIMEOUT)

    model = run_job(site_directory)

    assert model.common[:3].tolist() == federation.fetch_values("common", 3)
    assert not model.rare.any()
    assert "blocks 'common', 'rare' is dropped" in caplog.text
    assert not (site_directory / "progress.safetensors").exists()


def test_join_federation_offers_a_held_block_in_its_next_job(federation):
    model, site_directory = StepModel(), federation.enroll_site()
    for training_round in join_federation(model, site_directory, round_count=1, timeout=TIMEOUT):
        train_step(model, 0)
        training_round.submit(COUNTS)
        federation.commit_updates()
    for _ in join_federation(model, site_directory, round_count=1, timeout=TIMEOUT):
        assert not model.rare.any()  # a job that only evaluates
    run_round(site_directory, [1])
    federation.commit_updates()
    run_round(site_directory, [2])
    federation.submit_rare_update()
    federation.commit_updates(2)

    assert federation.fetch_values("common", 4) == [1, 1, 1, 0]
    assert federation.fetch_values("rare", 4) == [0.5, 0.5, 0.5, 0]


def test_break_without_submit_saves_the_training_as_a_file(federation, caplog):
    model, site_directory = StepModel(), federation.enroll_site()
    for _ in join_federation(model, site_directory, timeout=TIMEOUT):
        train_step(model, 0)
        break

    assert str(site_directory / "unsubmitted.safetensors") in caplog.text
    assert not run_job(site_directory).common.any()


@pytest.mark.parametrize("file_name", ["progress.safetensors", "policy.toml"])
@pytest.mark.parametrize("run", [run_job, run_round])
def test_invalid_file_is_named_before_training(federation, run, file_name):
    site_directory = federation.enroll_site()
    (site_directory / file_name).write_text("allowed_lookup_table = []")

    with pytest.raises(ConfigurationError, match=file_name):
        run(site_directory)


def test_refusals_that_other_sites_cause_do_not_end_the_loop(federation, monkeypatch, caplog):
    """Servers at feature level 1 refuse for other sites' counts and metric names."""

    def refuse_update(*_, **__):
        raise UpdateRefusedError(RefusalReason.INVALID_EXAMPLE_COUNT, "above the limit")

    def refuse_report(*_, **__):
        raise UpdateRefusedError(RefusalReason.SCHEMA_MISMATCH, "too many names")

    def report_loss(site):
        site.report_evaluation({"loss": 1}, example_count=1)

    monkeypatch.setattr(Client, "start_update", refuse_update)
    monkeypatch.setattr(Client, "report_evaluation", refuse_report)
    with join_site(model := StepModel(), federation.enroll_site(), on_version=report_loss) as site:
        train_steps(site, model, range(3))
        wait_for_merge(site, federation.cluster.close_round(TIMEOUT))

    for expected_text in ("above the limit", "too many names", "steps are dropped"):
        assert expected_text in caplog.text


def test_exit_waits_for_a_closing_round_and_submits_the_rest(tmp_path):
    with (
        StepFederation(tmp_path, "close_when_complete = true") as federation,
        ThreadPoolExecutor() as executor,
    ):
        federation.fetch_version()  # enrolls a second site, for which the round waits
        job = executor.submit(run_job, federation.enroll_site(), range(3))
        federation.commit_updates()
        job.result(TIMEOUT)
        federation.commit_updates()

        assert federation.fetch_values("common", 4) == [1, 1, 0.5, 0]


def test_timeout_limits_the_exit_while_workers_cannot_persist(tmp_path, caplog):
    with StepFederation(tmp_path) as federation:
        model, (worker,) = StepModel(), federation.cluster.workers
        with join_continuously(model, federation.enroll_site(), COUNTS, timeout=4) as site:
            resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
            train_steps(site, model, [0])
            started_at = time.monotonic()

        assert time.monotonic() - started_at < 15
        assert "outbox" in caplog.text
