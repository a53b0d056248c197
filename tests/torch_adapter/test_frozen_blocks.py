"""Block `rare` is held in the first round, then frozen, and then unfrozen."""

from blockfed.torch import join_continuously, join_federation
from tests.torch_adapter.step_model import (
    COUNTS,
    TIMEOUT,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)


def set_frozen(federation, is_frozen):
    federation.operator.change_settings({"frozen.rare": is_frozen}, TIMEOUT)


def commit_and_list_blocks(federation):
    (update,) = federation.operator.get_record(federation.commit_updates()).ledger.updates
    return sorted(update.example_counts)


def test_blocking_loop_keeps_no_progress_of_a_frozen_block(federation):
    model, declared_blocks = StepModel(), []
    rounds = join_federation(model, federation.enroll_site(), round_count=4, timeout=TIMEOUT)
    for index, training_round in enumerate(rounds):
        assert training_round.frozen_blocks == ({"rare"} if index in (1, 2) else set())
        train_step(model, index)
        assert model.rare.sum() == 1
        training_round.submit(COUNTS)
        if index == 3:
            federation.submit_rare_update()
            federation.commit_updates(2)
        else:
            declared_blocks.append(commit_and_list_blocks(federation))
            set_frozen(federation, index < 2)

    assert declared_blocks == [["common", "rare"], ["common"], ["common"]]
    assert federation.fetch_values("common", 4) == [1, 1, 1, 1]
    assert federation.fetch_values("rare", 4) == [0, 0, 0, 0.5]


def test_continuous_loop_carries_no_progress_of_a_frozen_block(federation):
    model, declared_blocks, merged_sums = StepModel(), [], []
    site_directory = federation.enroll_site()
    with join_continuously(
        model, site_directory, COUNTS, steps_per_round=2, timeout=TIMEOUT
    ) as site:
        for index, is_frozen in enumerate([False, True, True, False, False]):
            train_steps(site, model, range(3 * index, 3 * index + 3))  # one follows the snapshot
            federation.wait_until_accepted()
            set_frozen(federation, is_frozen)
            declared_blocks.append(commit_and_list_blocks(federation))
            wait_for_merge(site, site.base_version + 1)
            merged_sums.append(model.rare.sum().item())
        assert not model.rare[:12].any()

    assert ["rare" in blocks for blocks in declared_blocks] == [True, True, False, False, True]
    assert [value > 0 for value in merged_sums] == [True, False, False, False, True]
