"""P10 for `plan_merge`: in random histories, no version repeats or undoes a step.

A block is a vector, and each step of any site adds 1 to an element of its own.
"""

import random
from collections import Counter

import numpy as np
import pytest

from blockfed.client.version_cache import Version
from blockfed.protocol.rounds import RoundStatus
from blockfed.protocol.sites import Outcome
from blockfed.torch.loops import round_state
from blockfed.torch.loops.round_state import Action, ProgressRecord, plan_merge

BLOCKS = ("common", "rare", "head")
MAX_STALENESS, ROUND_COUNT, ELEMENT_COUNT = 2, 25, 256
SEEDS = range(100)


class Federation:
    def __init__(self):
        self.versions, self.min_base_version, self.step_count = [], 0, 0
        self.add_version({name: np.zeros(ELEMENT_COUNT) for name in BLOCKS})

    def add_version(self, tensors):
        number, digests = len(self.versions), {k: x.tobytes().hex() for k, x in tensors.items()}
        revisions = dict.fromkeys(BLOCKS, number)  # buffers may change in every round
        self.versions.append(
            Version(number, f"{number:064}", revisions, tensors, None, {}, digests)
        )

    def commit_deltas(self, deltas):
        self.add_version({k: x + deltas.get(k, 0) for k, x in self.versions[-1].tensors.items()})

    def create_step(self):
        self.step_count += 1
        return np.arange(ELEMENT_COUNT) == self.step_count

    def plan_merge(self, record, outcome, trainable_blocks=BLOCKS, is_pending=False):
        status = RoundStatus.model_construct(
            max_staleness=MAX_STALENESS, min_base_version=self.min_base_version
        )
        return plan_merge(record, outcome, self.versions[-1], status, trainable_blocks, is_pending)


def merge_block(plan, name, version, module, snapshot):
    start = version.tensors[name]
    carried = start + plan.carry_factor * (module[name] - snapshot[name])
    values = {Action.LOAD: start, Action.KEEP: module[name], Action.CARRY: carried}
    return values[plan.get_action(name)]


def run_history(seed):
    """Assert P10 for each update, and return how often each action occurred."""
    generator, federation, actions = random.Random(seed), Federation(), Counter()
    base = federation.versions[0]
    record, module = ProgressRecord(base=base.id), dict(base.tensors)
    is_own = np.zeros(ELEMENT_COUNT, bool)  # the site's steps since the last rollback that it saw

    def draw_blocks(probability, blocks=BLOCKS):
        return {name for name in sorted(blocks) if generator.random() < probability}

    def train_blocks():
        blocks, step = draw_blocks(0.7), federation.create_step()
        module.update({name: module[name] + step for name in blocks})
        is_own[step] = True
        return blocks

    def commit_other_rounds():
        for _ in range(generator.choice([0, 0, 0, 1, 4])):
            federation.commit_deltas(dict.fromkeys(draw_blocks(0.3), federation.create_step()))

    for _ in range(ROUND_COUNT):
        record = record.record_unsent_training(record.blocks | train_blocks(), {}, 0)
        snapshot, outcome, held_blocks = base.tensors, None, set(record.kept_blocks)
        for name in BLOCKS:
            delta = module[name] - base.tensors[name]
            assert ((delta >= 0) & (delta <= is_own)).all(), "it undoes or copies other training"
            assert not base.tensors[name][delta > 0].any(), "it repeats a step"
        if generator.random() < 0.8:  # otherwise the job ends before its update
            snapshot, record = dict(module), record.record_offer(base).replace(update_id="update")
            held_blocks = draw_blocks(0.5, record.blocks)
            counted_blocks = record.blocks - held_blocks
            record = record.record_later_training(train_blocks(), {}, 1)
            outcome = Outcome(
                version_number=0, counted_blocks=[*counted_blocks], held_blocks=[*held_blocks]
            )
            outcome = generator.choice([outcome, outcome, outcome, None, "refused"])
            deltas = {name: snapshot[name] - base.tensors[name] for name in counted_blocks}
            federation.commit_deltas({} if outcome == "refused" else deltas)
        if generator.random() < 0.2:  # a job starts and ends before the outcome
            record = federation.plan_merge(record, None, is_pending=True).source
        commit_other_rounds()
        if has_rollback := generator.random() < 0.1:
            federation.add_version(generator.choice(federation.versions).tensors)
            federation.min_base_version, is_own[:] = federation.versions[-1].number, False
        trainable_blocks = draw_blocks(0.9)
        plan = federation.plan_merge(record, outcome, trainable_blocks)
        if generator.random() < 0.3:  # a round or a job that only evaluates
            commit_other_rounds()
            plan = federation.plan_merge(plan.source, None)
        version = federation.versions[-1]
        is_recent = version.number - base.number <= MAX_STALENESS + 1
        if is_recent and not has_rollback and outcome != "refused":
            assert plan.source.blocks >= record.trained_blocks & trainable_blocks, "a step is lost"
            assert plan.list_blocks(Action.KEEP) >= {
                name
                for name in held_blocks & trainable_blocks
                if np.array_equal(version.tensors[name], base.tensors[name])
                if version.number - record.kept_blocks[name].first_base <= MAX_STALENESS
            }, "held progress is lost"
        assert plan.source.blocks <= trainable_blocks
        module.update({x: merge_block(plan, x, version, module, snapshot) for x in BLOCKS})
        base, record = version, plan.build_record({})
        actions.update(map(plan.get_action, BLOCKS))
    return actions


def test_progress_is_never_repeated_undone_or_lost_without_a_cause():
    actions = sum(map(run_history, SEEDS), Counter())

    assert min(actions[action] for action in Action) > 500


@pytest.mark.parametrize(
    ("rule_name", "expected_message"),
    [("_has_changed", "undoes|repeats"), ("_find_drop_reason", "undoes or copies")],
)
def test_histories_detect_the_removal_of_a_rule(monkeypatch, rule_name, expected_message):
    monkeypatch.setattr(round_state, rule_name, lambda *_: None)

    with pytest.raises(AssertionError, match=expected_message):
        list(map(run_history, SEEDS))


def offer_rare_block(base):
    record = ProgressRecord(base=base.id).record_unsent_training(["rare"], {}, 4)
    return record.record_offer(base).record_later_training(["rare"], {}, 2)


@pytest.mark.parametrize(
    ("round_count", "expected_action", "expected_step_count"),
    [(2, Action.KEEP, 6), (3, Action.CARRY, 1), (4, Action.LOAD, 0)],
)
def test_held_progress_expires(round_count, expected_action, expected_step_count):
    federation = Federation()
    for _ in range(round_count):
        federation.commit_deltas({})

    plan = federation.plan_merge(offer_rare_block(federation.versions[0]), None)

    assert plan.get_action("rare") is expected_action
    assert plan.build_record({}).total_step_count == expected_step_count
    assert ("rare" in plan.block_drop_reasons) == (expected_action is not Action.KEEP)


def test_progress_of_another_federation_is_dropped():
    federation = Federation()
    record = offer_rare_block(federation.versions[0])

    plan = federation.plan_merge(record.replace(base=record.base.replace(digest="f" * 64)), None)

    assert plan.get_action("rare") is Action.LOAD
