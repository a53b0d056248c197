import contextlib
import multiprocessing
import os
import signal
import time

import pytest
import torch
from torch import nn
from torch.testing import assert_close

from blockfed import BlockfedError, PolicyError
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model
from tests.support import wait_until
from tests.torch_adapter.models import (
    SHARED_BLOCKS,
    XRAY_BLOCKS,
    MultimodalModel,
    copy_state,
    make_inputs,
    train_model,
)
from tests.torch_adapter.step_model import (
    COUNTS,
    TIMEOUT,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)
from tests.torch_adapter.test_federation import fetch_state


def join_site(model, site_directory, counts=COUNTS, **options):
    return join_continuously(
        model, site_directory, counts, timeout=TIMEOUT, **{"steps_per_round": 2} | options
    )


def test_steps_count_once_and_half_during_an_exchange(federation):
    model = StepModel()
    with join_site(model, federation.enroll_site()) as site:
        train_steps(site, model, range(4))
        wait_for_merge(site, federation.commit_updates())
        assert federation.fetch_values("common", 4) == [1, 1, 0, 0]
        assert model.common[:4].tolist() == [1, 1, 0.5, 0.5]

        train_steps(site, model, [4, 5])
        federation.submit_rare_update()
        wait_for_merge(site, federation.commit_updates(2))

    assert federation.fetch_values("common", 7) == [1, 1, 0.5, 0.5, 1, 1, 0]
    assert federation.fetch_values("rare", 7) == [0.5] * 6 + [0]
    assert model.rare[:7].tolist() == [0.5] * 6 + [0]
    assert model.local[:7].tolist() == [1] * 6 + [0]


def test_carried_and_kept_progress_is_offered_without_new_training(federation):
    model = StepModel()
    with join_site(model, federation.enroll_site()) as site:
        train_steps(site, model, range(3))
        wait_for_merge(site, federation.commit_updates())
    federation.submit_rare_update()
    federation.commit_updates(2)

    assert federation.fetch_values("common", 4) == [1, 1, 0.5, 0]
    assert federation.fetch_values("rare", 4) == [0.5, 0.5, 0.5, 0]


def test_exit_merges_a_version_that_has_arrived_and_submits_the_rest(federation):
    model = StepModel()
    with join_site(model, federation.enroll_site()) as site:
        train_steps(site, model, range(3))
        federation.commit_updates()
        wait_until(lambda: site._merger.is_merge_due)
    federation.commit_updates()

    assert federation.fetch_values("common", 4) == [1, 1, 0.5, 0]


def test_exit_reports_the_steps_that_follow_a_pending_update(federation, caplog):
    model = StepModel()
    with join_site(model, federation.enroll_site()) as site:
        train_steps(site, model, range(5))
    federation.commit_updates()

    assert "the last 3 steps are in no update yet" in caplog.text
    assert federation.fetch_values("common", 3) == [1, 1, 0]


def test_kept_progress_expires_after_max_staleness(federation):
    model, kept_counts = StepModel(), []
    with join_site(model, federation.enroll_site()) as site:
        for index in range(0, 8, 2):
            train_steps(site, model, [index, index + 1])
            wait_for_merge(site, federation.commit_updates())
            kept_counts.append(int(model.rare.count_nonzero()))

    assert kept_counts == [2, 4, 0, 2]


def test_counted_progress_is_not_kept_when_the_block_is_held_later(federation):
    model = StepModel()
    with join_site(model, federation.enroll_site()) as site:
        federation.submit_rare_update()
        train_steps(site, model, range(2))
        wait_for_merge(site, federation.commit_updates(2))
        train_steps(site, model, range(2, 4))
        wait_for_merge(site, federation.commit_updates())

    assert model.rare[:4].tolist() == [0.5, 0.5, 1, 1]


def test_refusal_discards_the_training_that_followed_the_update(federation, caplog):
    model = StepModel()
    with join_site(model, federation.enroll_site()) as site:
        model.common.data[-1] = torch.nan
        train_steps(site, model, range(4))
        wait_until(lambda: "non_finite_value" in caplog.text)
        wait_for_merge(site, federation.cluster.close_round(TIMEOUT))
        assert not model.common.any()
        assert not model.rare.any()
        train_steps(site, model, [4, 5])
    federation.commit_updates()

    assert federation.fetch_values("common", 7) == [0, 0, 0, 0, 1, 1, 0]


@pytest.mark.parametrize("step_count", [0, 3], ids=["before-snapshot", "after-snapshot"])
def test_rollback_discards_kept_and_carried_progress(federation, step_count):
    model = StepModel()
    with join_site(model, federation.enroll_site()) as site:
        train_steps(site, model, range(3))
        wait_for_merge(site, federation.commit_updates())
        train_steps(site, model, range(3, 3 + step_count))
        federation.wait_until_accepted(min(step_count, 1))
        wait_for_merge(site, federation.operator.roll_back(0, TIMEOUT))
        train_steps(site, model, [6, 7])
    federation.submit_rare_update()
    federation.commit_updates(2)

    assert federation.fetch_values("common", 8) == [0] * 6 + [1, 1]
    assert federation.fetch_values("rare", 8) == [0] * 6 + [0.5, 0.5]


def train_until_killed(site_directory, accepted):
    model = StepModel()
    with join_site(model, site_directory) as site:
        train_steps(site, model, range(4))
        accepted.wait(TIMEOUT)
        os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("is_committed_first", [False, True])
def test_restart_trains_while_the_outbox_is_resolved(federation, is_committed_first):
    context, site_directory = multiprocessing.get_context("spawn"), federation.enroll_site()
    accepted, model = context.Event(), StepModel()
    process = context.Process(target=train_until_killed, args=(site_directory, accepted))
    process.start()
    federation.wait_until_accepted()
    accepted.set()
    process.join(TIMEOUT)
    assert process.exitcode == -signal.SIGKILL
    if is_committed_first:
        federation.commit_updates()

    with join_site(model, site_directory) as site:
        assert model.local[:3].tolist() == [1, 1, 0]  # as of the snapshot
        train_step(model, 4)
        if not is_committed_first:
            wait_for_merge(site, federation.commit_updates())
        status = federation.operator.get_status
        wait_until(lambda: site.finish_step() or status(TIMEOUT).update_counts["accepted"])
    federation.commit_updates()

    assert federation.fetch_values("common", 5) == [1, 1, 0, 0, 1 if is_committed_first else 0.5]


def test_steps_do_not_wait_during_an_outage(federation):
    model, (replica,) = StepModel(), federation.cluster.replicas
    with join_site(model, federation.enroll_site(), steps_per_round=50) as site:
        replica.pause()
        try:
            train_steps(site, model, range(51))
            time.sleep(0.5)
            train_steps(site, model, range(51, 148))
        finally:
            replica.resume()
        wait_for_merge(site, federation.commit_updates())

    assert model.common[:149].tolist() == [1] * 50 + [0.5] * 98 + [0]


def test_exit_during_an_outage_leaves_the_update_in_the_outbox(federation, caplog):
    model, site_directory = StepModel(), federation.enroll_site()
    (replica,) = federation.cluster.replicas
    try:
        with join_continuously(model, site_directory, COUNTS, timeout=3) as site:
            replica.pause()
            train_steps(site, model, [0])
    finally:
        replica.resume()
    assert "the next start resends" in caplog.text

    with join_site(StepModel(), site_directory):
        federation.commit_updates()

    assert federation.fetch_values("common", 2) == [1, 0]


def test_exception_submits_nothing_and_saves_private_blocks(federation):
    model, restarted_model, site_directory = StepModel(), StepModel(), federation.enroll_site()
    with contextlib.suppress(ZeroDivisionError), join_site(model, site_directory) as site:
        train_steps(site, model, [0])
        raise ZeroDivisionError

    with pytest.raises(BlockfedError, match="after the join_continuously block"):
        site.finish_step()
    with join_site(restarted_model, site_directory):
        assert restarted_model.local[0] == 1
    assert federation.operator.get_status(TIMEOUT).update_counts["accepted"] == 0


def test_on_version_sees_whole_versions_and_reports_them(federation):
    model, seen_values = StepModel(), {}

    def evaluate_version(site):
        model.eval()
        seen_values[site.base_version] = model.common[:3].tolist(), model.rare[:3].tolist()
        site.report_evaluation({"total": model.common.sum()}, example_count=5)

    with join_site(model, federation.enroll_site(), on_version=evaluate_version) as site:
        train_steps(site, model, range(3))
        wait_for_merge(site, number := federation.commit_updates())
        assert model.training
        assert (model.common[:3].tolist(), model.rare[:3].tolist()) == ([1, 1, 0.5], [1, 1, 1])
        with pytest.raises(BlockfedError, match="on_version"):
            site.report_evaluation({"total": 0}, example_count=5)
    ledger = federation.operator.get_record(federation.commit_updates()).ledger

    assert seen_values == {number - 1: ([0] * 3, [0] * 3), number: ([1, 1, 0], [0] * 3)}
    (report,) = ledger.evaluations.reports
    assert (report.version_number, report.metrics) == (number, {"total": 2})
    assert ledger.updates[0].step_count >= 3


def test_join_federation_offers_a_held_block_again(federation):
    model = StepModel()
    loop = join_federation(model, federation.enroll_site(), timeout=TIMEOUT)
    training_round = next(loop)
    assert 0 < training_round.seconds_left < 1.5 * 3600
    train_step(model, 0)
    training_round.submit(COUNTS)
    federation.commit_updates()

    training_round = next(loop)
    assert not model.rare.any()  # the whole version, for evaluation
    train_step(model, 1)
    assert model.rare[:2].tolist() == [1, 1]
    training_round.submit(COUNTS)
    federation.commit_updates()

    training_round = next(loop)
    training_round.submit(COUNTS)
    assert training_round.declared_counts == {"rare": 1}
    federation.submit_rare_update()
    number = federation.commit_updates(2)
    assert next(loop).submit(COUNTS) is None

    assert federation.fetch_values("common", 3) == [1, 1, 0]
    assert federation.fetch_values("rare", 3) == [0.5, 0.5, 0]
    assert federation.operator.get_record(number).ledger.updates[0].step_count == 2


@pytest.mark.parametrize("step_count", [None, 9])
def test_unseen_steps_replace_the_kept_progress_that_they_repeat(federation, caplog, step_count):
    model = StepModel()
    loop = join_federation(model, federation.enroll_site(), timeout=TIMEOUT)
    for index in range(2):
        training_round = next(loop)
        model.rare.data[index] += 1
        training_round.submit(COUNTS, step_count=step_count)
        if index == 1:
            federation.submit_rare_update()
        federation.commit_updates(index + 1)

    assert federation.fetch_values("rare", 2) == [0, 0.5]
    assert "without an optimizer step has replaced it" in caplog.text


def test_join_federation_drops_kept_progress_after_a_rollback(federation):
    model = StepModel()
    loop = join_federation(model, federation.enroll_site(), timeout=TIMEOUT)
    training_round = next(loop)
    train_step(model, 0)
    training_round.submit(COUNTS)
    federation.commit_updates()
    federation.operator.roll_back(0, TIMEOUT)

    assert next(loop).submit(COUNTS) is None
    assert not model.rare.any()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
def test_untrained_blocks_are_neither_declared_nor_carried(cluster, enroll_site, dtype):
    model, site_directory = MultimodalModel().to(dtype), enroll_site()
    counts = {"report": 16, "xray": 16}
    inputs = make_inputs(dtype=dtype) | {"xray": torch.zeros(16, 4, dtype=dtype)}
    with join_continuously(model, site_directory, counts, steps_per_round=1) as site:
        initial_state, initial_version = copy_state(model), fetch_state(enroll_site())
        train_model(model, inputs)
        snapshot = copy_state(model)
        site.finish_step({"loss": torch.tensor(0.25)})
        train_model(model, inputs)
        live_state = copy_state(model)
        wait_until(lambda: cluster.operator.get_status(TIMEOUT).update_counts["accepted"])
        wait_for_merge(site, number := cluster.close_round(TIMEOUT))
        merged_state, version = copy_state(model), fetch_state(enroll_site())
    last_number = cluster.close_round(TIMEOUT)

    ledgers = [cluster.operator.get_record(n).ledger for n in (number, last_number)]
    for ledger in ledgers:
        assert ledger.updates[0].example_counts.keys() == SHARED_BLOCKS - XRAY_BLOCKS
    assert ledgers[0].updates[0].metrics == {"loss": 0.25}
    name = "fusion.0.weight"
    delta = snapshot[name].float() - initial_state[name].float()
    assert_close(version[name] - initial_version[name], delta, rtol=0, atol=1e-6)
    carry = (live_state[name].float() - snapshot[name].float()) / 2
    assert_close(merged_state[name], (version[name] + carry).to(dtype))
    for name in ("encoders.xray.3.weight", "encoders.report.1.running_var"):
        assert torch.equal(merged_state[name], version[name].to(dtype))


def test_lookup_table_policy_stops_the_update(tmp_path):
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    paths[0].write_text(
        'name = "tables"\nhas_table.all = false\nblocks = [{ name = "all", tensors = ["*"] }]'
    )
    write_initial_model(nn.Linear(1, 256, bias=False), paths[1], paths[0])
    model = nn.Embedding(256, 1)

    with LocalCluster(*paths, tmp_path / "cluster", replica_count=1, worker_count=1) as cluster:
        site_directory = cluster.enroll_site("site")
        with pytest.raises(PolicyError), join_site(model, site_directory) as site:
            train_steps(site, model, [torch.tensor(3)])
        assert cluster.operator.get_status(TIMEOUT).update_counts["accepted"] == 0
