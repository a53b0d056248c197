"""The update's state machine, and the etcd values from which a new leader rebuilds it."""

import asyncio
import copy
import random
from unittest import mock

import pytest

from blockfed.model.ledger import Ledger
from blockfed.model.version import VersionRecord
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.sites import Declaration, SequenceId
from blockfed.server.coordinator.records import BatchRecord, PersistedUpdate
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.lifecycle import Event, State, UpdateTable
from blockfed.server.coordinator.rules.uploads import PendingUpload
from tests.coordinator.test_guard import create_sites, create_update
from tests.coordinator.test_store_limits import PARENT, REFUSAL, create_state_store

SITES = "abc"
VOID = BatchRecord(batch_id=SequenceId(1, 0), discards_accumulators=True)
SEAL = BatchRecord(batch_id=SequenceId(1, 0), sealed_sections=[("block", "parameter")])


class MemoryStore:
    def __init__(self):
        self.values, self.epoch = {}, 1

    async def write_transaction(self, transaction):
        prefixes = tuple(transaction.deleted_prefixes)
        self.values = {
            key: value
            for key, value in self.values.items()
            if key not in transaction.deletes and not key.startswith(prefixes)
        } | transaction.puts
        return True

    async def get_prefix(self, prefix):
        return {key: value for key, value in sorted(self.values.items()) if key.startswith(prefix)}


async def start_leader(store, parent=PARENT):
    state_store = create_state_store(store)
    state_store.state = state_store.state.replace(latest=parent.id)
    state_store.sites = create_sites(SITES)
    state_store.evaluation_history.update_retention = mock.AsyncMock(side_effect=lambda s, *_: s)
    state_store._open_round(parent)
    await state_store._load_updates(store)
    return state_store


def create_declaration(update_id, base_number):
    return Declaration.model_construct(
        update_id=update_id, base=PARENT.id.replace(number=base_number), example_counts={}
    )


def create_acceptance(update_id="x", base_number=0):
    update = create_update("a").replace(update_id=update_id, base_version=base_number)
    return Acceptance(update=update, credential_id="", round_number=1, weight_capacity=None)


async def accept_update(state_store, site, index):
    update = create_update(site).replace(update_id=f"{index:032}")
    batch = BatchRecord(
        batch_id=SequenceId(1, index),
        updates=(update,),
        checksums={site: index},
        credential_ids={site: state_store.sites[site].credential_id},
    )
    await state_store.record_batch(batch, {}, lambda: True)


def describe_state(state_store):
    table, open_round = state_store.updates, state_store.round
    voided = state_store.list_pending_acceptances()
    return (
        table.members,
        table.folded,
        {a.update.update_id: a.replace(unsettled_mask="") for a in voided},
        {record.key: record for record in table.refusals.values()},
        state_store.list_voided_sites(),
        (open_round.last_batch_ids, open_round.contributor_counts, open_round.batch_count),
    )


@pytest.mark.parametrize(
    ("events", "invalid_event"),
    [
        pytest.param([], Event.ACCEPT, id="counted_twice"),
        pytest.param([], Event.REFUSE, id="refused_while_in_the_accumulators"),
        pytest.param([Event.VOID], Event.COMMIT, id="committed_without_a_resend"),
        pytest.param([Event.VOID, Event.REFUSE], Event.ACCEPT, id="accepted_after_its_refusal"),
        pytest.param([Event.SEAL, Event.VOID], Event.REFUSE, id="refused_after_the_seal"),
        pytest.param([Event.SEAL, Event.VOID], Event.EXPIRE, id="expired_after_the_seal"),
    ],
)
def test_invalid_transition_changes_nothing(events, invalid_event):
    table = UpdateTable()
    table.accept_update(create_acceptance())
    update = table.get_member("a")
    for event in events:
        table.apply_event(update, event)
    expected = [copy.copy(index) for index in (vars(update), table.members, table.folded)]

    with pytest.raises(KeyError):
        table.apply_event(update, invalid_event)

    assert [vars(update), table.members, table.folded] == expected


def test_sealed_member_changes_only_its_group_when_accepted_again():
    table, acceptance = UpdateTable(), create_acceptance().replace(group_name="asia")
    table.accept_update(acceptance)
    table.apply_round_event(Event.SEAL)
    table.apply_round_event(Event.VOID)

    table.accept_update(acceptance.replace(group_name="us", credential_id="other"))

    assert table.members == {"a": acceptance.replace(group_name="us")}
    assert table.get_member("a").state is State.SEALED


def test_acceptance_ends_the_upload_and_the_commit_leaves_no_entry():
    table, upload = UpdateTable(), PendingUpload("a", create_declaration("x", 0), active_at=0)
    table.start_upload(upload)
    table.grant_upload(upload, mock.Mock(upload_id=SequenceId(1, 1)), now=0)
    table.complete_upload(upload, mock.Mock(), now=0)
    assert table.queues[DEFAULT_GROUP_NAME].list_complete_uploads() == [upload]

    table.accept_update(create_acceptance())
    assert table.get_update("a", "x").state is State.ACCEPTED
    table.apply_round_event(Event.COMMIT)

    assert (
        table.queues[DEFAULT_GROUP_NAME].by_site
        == table.queues[DEFAULT_GROUP_NAME].by_upload_id
        == table._by_site["a"]
        == {}
    )


@pytest.mark.parametrize(
    ("update_id", "base_number", "is_withdrawn", "expected_id"),
    [
        pytest.param("new", 4, False, None, id="lower_base"),
        pytest.param("new", 5, False, "voided", id="same_base"),
        pytest.param("voided", 5, False, None, id="accepted_precedes_persisted"),
        pytest.param("first", 5, False, "voided", id="persisted_follows_accepted"),
        pytest.param("first", 5, True, None, id="persisted_first"),
        pytest.param("second", 5, True, "first", id="persisted_second"),
        pytest.param("new", 6, True, "first", id="later_base"),
    ],
)
def test_order_of_one_sites_updates(update_id, base_number, is_withdrawn, expected_id):
    table = UpdateTable()
    table.accept_update(create_acceptance("voided", 5))
    table.get_member("a").is_withdrawn = is_withdrawn
    table.apply_round_event(Event.VOID)
    for name, index in (("second", 2), ("first", 1)):
        persisted = PersistedUpdate.model_construct(
            site="a", declaration=create_declaration(name, 5), persisted_id=SequenceId(1, index)
        )
        table.set_persisted(persisted, is_stored=True)

    update = table.find_predecessor("a", create_declaration(update_id, base_number), lambda _: True)

    assert (update and update.update_id) == expected_id


def test_void_leaves_one_record():
    async def scenario(store):
        state_store = await start_leader(store)
        await accept_update(state_store, "a", 1)
        await state_store.record_batch(VOID, {}, lambda: True)

    asyncio.run(scenario(store := MemoryStore()))

    assert store.values.keys() == {"batches/00000000", "batches/00000001"}


def test_voided_updates_under_the_keys_of_older_releases_are_loaded_and_moved():
    async def commit_version(state_store):
        record = VersionRecord.build(state_store.round.parent.id, "0" * 64, {}, Ledger(), 0)
        await state_store.commit_version(record, {})

    async def scenario(store):
        state_store = await start_leader(store)
        await accept_update(state_store, "a", 1)
        await accept_update(state_store, "b", 2)
        await state_store.record_batch(VOID, {}, lambda: True)
        await commit_version(state_store)
        new_keys = sorted(await store.get_prefix("acceptances/"))
        for key, old_key in zip(new_keys, ["acceptances/a", f"further-{new_keys[1]}"], strict=True):
            store.values[old_key] = store.values.pop(key)

        successor = await start_leader(store, state_store.round.parent)
        assert sorted(a.update.site for a in successor.list_pending_acceptances()) == ["a", "b"]
        await commit_version(successor)
        assert sorted(key for key in store.values if "acceptances/" in key) == new_keys

    asyncio.run(scenario(MemoryStore()))


def test_site_that_is_enrolled_again_does_not_inherit_a_voided_update():
    async def scenario(store):
        state_store = await start_leader(store)
        state_store.sites["a"] = state_store.sites["a"].replace(credential_id="revoked")
        await accept_update(state_store, "a", 1)
        await accept_update(state_store, "b", 2)
        await state_store.record_batch(VOID, {}, lambda: True)
        return await start_leader(store)

    assert asyncio.run(scenario(MemoryStore())).list_voided_sites() == ["b"]


@pytest.mark.parametrize("seed", range(20))
def test_new_leader_rebuilds_the_same_state_after_each_event(seed):
    async def apply_random_event(state_store, index):
        table, open_round = state_store.updates, state_store.round
        event = generator.choice([*SITES, "void", "void", "seal", "commit"])
        known = [*table.members.values(), *table.voided.values()]
        indexes = {a.update.site: a.checksum for a in known}
        if event in SITES and event not in table.folded:
            if event in table.members or not open_round.is_sealed:
                await accept_update(state_store, event, indexes.get(event, index))
        elif event == "void":
            refused = [] if open_round.is_sealed else list(table.folded.values())[: index % 2]
            refusals = {(update.site, update.update_id): REFUSAL for update in refused}
            await state_store.record_batch(VOID, refusals, lambda: True)
        elif event == "seal" and table.folded and not open_round.is_sealed:
            await state_store.record_batch(SEAL, {}, lambda: True)
        elif event == "commit":
            record = VersionRecord.build(open_round.parent.id, "0" * 64, {}, Ledger(), 0)
            await state_store.commit_version(record, {})

    async def scenario(store):
        state_store = await start_leader(store)
        for index in range(1, 40):
            await apply_random_event(state_store, index)
            successor = await start_leader(store, state_store.round.parent)
            assert describe_state(successor) == describe_state(state_store)
            state_store = generator.choice([state_store, successor])

    generator = random.Random(seed)
    asyncio.run(scenario(MemoryStore()))


def test_finish_does_not_wait_for_a_withdrawn_update():
    async def run():
        state_store = await start_leader(MemoryStore())
        await accept_update(state_store, "a", 1)
        await state_store.record_batch(VOID, {}, lambda: True)
        assert state_store.list_awaited_sites() == ["a"]

        state_store.updates.get_update("a", f"{1:032}").is_withdrawn = True

        assert state_store.list_awaited_sites() == []

    asyncio.run(run())


def test_new_leader_has_both_voided_updates_of_a_site():
    async def scenario(store):
        state_store = await start_leader(store)
        for index, base_number in enumerate([1, 0]):  # the lower base overtakes nothing
            update = create_update("a").replace(update_id=f"{index:032}", base_version=base_number)
            batch = BatchRecord(batch_id=SequenceId(1, index), updates=(update,))
            await state_store.record_batch(batch, {}, lambda: True)
            await state_store.record_batch(VOID, {}, lambda: True)
        return (await start_leader(store)).list_pending_acceptances()

    assert sorted(a.update.base_version for a in asyncio.run(scenario(MemoryStore()))) == [0, 1]
