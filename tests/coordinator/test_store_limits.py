"""The largest transactions fit etcd's limits. A larger one would crash each leader in turn."""

import asyncio
import time
from unittest import mock

import numpy as np
import pytest
from safetensors.numpy import save_file

from blockfed.errors import ConfigurationError
from blockfed.model.capacity import MAX_REPLACED_KEY_COUNT, MAX_SITE_COUNT
from blockfed.model.codec import Encoding
from blockfed.model.config import MAX_BLOCK_COUNT, MAX_STALENESS_LIMIT, Settings
from blockfed.model.ledger import Ledger
from blockfed.model.version import VersionRecord
from blockfed.protocol.announcements import Announcement, Authorities
from blockfed.protocol.errors import RefusalReason, RequestError
from blockfed.protocol.masks import Envelope, EnvelopeHeader, MaskedSection
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.protocol.sites import MAX_EXAMPLE_COUNT, Declaration, SequenceId, build_refusal
from blockfed.protocol.versioning import PROTOCOL_VERSION
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.cluster.initialize import MAX_CHUNK_COUNT, initialize_federation
from blockfed.server.coordinator.api.certificates import _replace_key
from blockfed.server.coordinator.records import REFUSAL_PREFIX, BatchRecord, ClusterState
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.round import OpenRound
from blockfed.server.coordinator.rules.uploads import (
    MAX_BATCH_UPDATES,
    PendingUpload,
    limit_batch,
)
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.coordinator.workers.placement import Placement
from blockfed.server.metadata.messages import build_transaction_request
from tests.coordinator.test_guard import LAYOUT, create_sites

PARENT = VersionRecord.build(None, "0" * 64, {}, Ledger(), 0)
REFUSAL = build_refusal(RefusalReason.SITE_REVOKED, "the site was revoked")
LONGEST_FLOAT = -1.2345678901234567e-300
BATCH_SHAPES = [(1, 0), (1, 64), (58, 0), (MAX_BLOCK_COUNT, 64)]  # block and metric counts


class CheckedLeadership:
    """Applies each transaction that etcd would accept."""

    def __init__(self):
        self.keys, self.values, self.epoch = set(), {}, 1

    async def write_transaction(self, transaction):
        build_transaction_request(transaction)
        self.keys = self.keys.difference(transaction.deletes).union(transaction.puts)
        self.values |= transaction.puts
        return True

    def count_refusals(self):
        return sum(key.startswith(REFUSAL_PREFIX) for key in self.keys)


def create_state_store(leadership):
    state = ClusterState(
        latest=PARENT.id,
        deadline=0,
        settings=Settings(),
        grant_key="",
        feature_level=PROTOCOL_VERSION,
    )
    history = mock.Mock(read_record=mock.AsyncMock(return_value=PARENT))
    return StateStore(mock.Mock(), leadership, history, state, OpenRound(LAYOUT, PARENT))


def create_uploads(site_count, block_count=1, metric_count=0):
    declaration = Declaration(
        update_id="0" * 32,
        base=PARENT.id,
        example_counts={f"{index:064}": MAX_EXAMPLE_COUNT for index in range(block_count)},
        metrics={f"{index:\1>100}": LONGEST_FLOAT for index in range(metric_count)},
        trained_counts={
            f"{index:064}": MAX_EXAMPLE_COUNT for index in range(min(block_count, 256))
        },
        encoding="bfloat16",
        unchanged_mask="f" * 16 * block_count,
        script_digest="0" * 64,
    )
    return [PendingUpload(f"{index:064}", declaration, 0) for index in range(site_count)]


def build_batch(state_store, uploads):
    updates = [
        state_store.round.build_accepted_update(
            SiteRecord(name=upload.site, credential_id="", modalities=()),
            upload.declaration,
            *[dict.fromkeys(upload.declaration.example_counts, LONGEST_FLOAT)] * 2,
        ).replace(limited_counts=upload.declaration.example_counts)
        for upload in uploads
    ]
    sites = [update.site for update in updates]
    return BatchRecord(
        batch_id=SequenceId(1, 1),
        updates=tuple(updates),
        checksums=dict.fromkeys(sites, 2**64 - 1),
        credential_ids=dict.fromkeys(sites, "0" * 64),
    )


def build_largest_batch(state_store, block_count, metric_count):
    uploads = create_uploads(MAX_BATCH_UPDATES + 1, block_count, metric_count)
    return build_batch(state_store, limit_batch(uploads))


async def void_round(state_store, refusals_by_site):
    void = BatchRecord(batch_id=SequenceId(1, 2), discards_accumulators=True)
    refusals = {(site, "0" * 32): refusal for site, refusal in refusals_by_site.items()}
    await state_store.record_batch(void, refusals, lambda: True)


@pytest.mark.parametrize(("block_count", "metric_count"), BATCH_SHAPES)
def test_largest_batch_fits_one_transaction(block_count, metric_count):
    state_store = create_state_store(CheckedLeadership())
    batch = build_largest_batch(state_store, block_count, metric_count)

    assert asyncio.run(state_store.record_batch(batch, {}, lambda: True))


@pytest.mark.parametrize(("block_count", "metric_count"), BATCH_SHAPES)
def test_largest_refused_batch_fits_one_transaction(block_count, metric_count):
    state_store = create_state_store(CheckedLeadership())
    batch = build_largest_batch(state_store, block_count, metric_count)
    refusal = build_refusal(RefusalReason.NORM_OUTLIER, "x" * 1000)
    refusals = {(update.site, update.update_id): refusal for update in batch.updates}
    batch = batch.replace(updates=(), refused_updates=batch.updates)

    assert asyncio.run(state_store.record_batch(batch, refusals, lambda: True))


@pytest.mark.parametrize(("block_count", "metric_count"), BATCH_SHAPES)
def test_record_bytes_bound_the_size_of_a_batch(block_count, metric_count):
    uploads = create_uploads(2, block_count, metric_count)

    batch = build_batch(create_state_store(CheckedLeadership()), uploads)

    assert len(batch.encode()) <= sum(upload.record_bytes for upload in uploads)


def test_updates_of_400_sites_with_12_blocks_and_8_metrics_fit_one_batch():
    declaration = Declaration(
        update_id="0" * 32,
        base=PARENT.id,
        example_counts={f"encoder.modality{index}": 10_000 for index in range(12)},
        metrics={f"modality{index}.loss": LONGEST_FLOAT for index in range(8)},
    )
    uploads = [PendingUpload(f"hospital-{index}", declaration, 0) for index in range(400)]

    assert limit_batch(uploads) == uploads


@pytest.mark.parametrize("block_count", [1, 58, 1900])  # more exceed the size of a request
def test_largest_batch_with_envelopes_fits_one_transaction(block_count):
    state_store, uploads = (
        create_state_store(CheckedLeadership()),
        create_uploads(1000, block_count),
    )
    declaration, number = uploads[0].declaration, -LONGEST_FLOAT
    header = EnvelopeHeader(
        service_key="0" * 64,
        site=uploads[0].site,
        schema_digest="0" * 64,
        base_number=0,
        min_contributors=3,
        weight_capacity=number,
        sections=[
            MaskedSection(block, kind, MAX_CHUNK_COUNT, MAX_CHUNK_COUNT, number, number)
            for block in declaration.example_counts
            for kind in ("parameter", "buffer")
        ],
    )
    envelope = Envelope(header_json=header.encode(), encrypted_seed="0" * 160, signature="0" * 128)
    for upload in uploads:
        upload.declaration = declaration.replace(envelope=envelope, encoding=Encoding.MASKED)
    batch = build_batch(state_store, limit_batch(uploads))
    batch = batch.replace(
        updates=tuple(update.replace(limited_counts={}) for update in batch.updates),
        envelopes={update.site: envelope for update in batch.updates},
    )

    assert asyncio.run(state_store.record_batch(batch, {}, lambda: True))


def test_largest_acceptances_fit_their_transactions_and_have_checksums():
    state_store, uploads = (
        create_state_store(CheckedLeadership()),
        create_uploads(3, MAX_BLOCK_COUNT, 64),
    )
    state_store.sites = create_sites(upload.site for upload in uploads)

    async def scenario():
        for upload in uploads:
            batch = build_batch(state_store, [upload])
            norms = dict.fromkeys(upload.declaration.example_counts, -LONGEST_FLOAT)
            update = batch.updates[0].replace(norms=norms, buffer_norms=norms)
            batch = batch.replace(updates=(update,), credential_ids={})
            await state_store.record_batch(batch, {}, lambda: True)
        await void_round(state_store, {})
        await state_store._carry_acceptances(())

    asyncio.run(scenario())

    acceptance = Acceptance.decode(
        state_store._leadership.values[f"acceptances/{uploads[0].site}/0"]
    )
    assert acceptance.checksum == 2**64 - 1


def test_seal_of_the_most_blocks_fits_one_transaction():
    sections = [(f"{i:064}", k) for i in range(MAX_BLOCK_COUNT) for k in ("parameter", "buffer")]
    seal = BatchRecord(batch_id=SequenceId(1, 1), updates=(), sealed_sections=sections)

    assert asyncio.run(create_state_store(CheckedLeadership()).record_batch(seal, {}, lambda: True))


def test_round_with_many_sites_is_voided_and_its_refusals_are_pruned_by_one_commit():
    leadership, uploads = CheckedLeadership(), create_uploads(30_000)
    state_store = create_state_store(leadership)
    state_store.round.append_batch(build_batch(state_store, uploads), {})

    async def scenario():
        await void_round(state_store, {upload.site: REFUSAL for upload in uploads[:350]})
        await state_store.commit_version(PARENT, {})
        assert leadership.count_refusals() == len(state_store.updates.refusals) == 350

        latest = PARENT.id.replace(number=MAX_STALENESS_LIMIT + 2)
        state_store.state = state_store.state.replace(latest=latest)
        await state_store.commit_version(PARENT, {})
        assert leadership.count_refusals() == len(state_store.updates.refusals) == 0

    asyncio.run(scenario())


def test_placement_of_the_most_chunks_on_2000_workers_fits_one_transaction():
    address = Address(node="worker-999", host="worker-999.example.org", port=7500)
    worker = WorkerInfo(
        worker_id="0" * 16,
        address=address,
        machine=address.host,
        memory_bytes=1 << 40,
        disk_bytes=1 << 40,
        credential_id="0" * 32,
    )
    owners = tuple(index % 2000 for index in range(MAX_CHUNK_COUNT))
    placement = Placement(workers=(worker,) * 2000, owners=owners, backups=owners[:2000])
    state_store = create_state_store(CheckedLeadership())

    asyncio.run(state_store.save_placement(placement))

    assert state_store.placements[DEFAULT_GROUP_NAME] == placement


def test_init_refuses_too_many_chunks(tmp_path):
    config_path, model_path = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    config_path.write_text(
        'name = "a"\ncluster.chunk_bytes = 512\nblocks = [{name = "b", tensors = ["w"]}]'
    )
    save_file({"w": np.zeros(128 * 4, np.float32)}, model_path)
    member = mock.Mock(address=mock.Mock(node="replica-0"))

    with (
        mock.patch("blockfed.server.cluster.initialize.MAX_CHUNK_COUNT", 3),
        pytest.raises(ConfigurationError, match=r"4 chunks.*raise cluster\.chunk_bytes=512"),
    ):
        initialize_federation(config_path, model_path, tmp_path / "out", [member], [])
    assert not (tmp_path / "out").exists()


def add_replaced_keys(state, key_count, expires_at):
    replacements = {f"{index:024}": ("f" * 24, expires_at) for index in range(key_count)}
    return state.replace(revoked_credentials=tuple(replacements), key_replacements=replacements)


@pytest.mark.parametrize("key_count", [0, MAX_SITE_COUNT, MAX_REPLACED_KEY_COUNT])
def test_round_of_the_most_sites_is_voided_after_their_renewals(key_count):
    state_store, uploads = create_state_store(CheckedLeadership()), create_uploads(MAX_SITE_COUNT)
    state_store.state = add_replaced_keys(state_store.state, key_count, int(time.time()))
    state_store.round.append_batch(build_batch(state_store, uploads), {})

    asyncio.run(void_round(state_store, {upload.site: REFUSAL for upload in uploads[:100]}))

    assert not state_store.updates.folded
    assert len(state_store.updates.voided) == MAX_SITE_COUNT - 100


def test_site_renews_only_while_its_replaced_key_fits_the_state():
    state, now = create_state_store(CheckedLeadership()).state, int(time.time())
    site, worker = (
        Peer(role, "a", "", key_id="old", expires_at=now) for role in (Role.SITE, Role.WORKER)
    )
    full_state = add_replaced_keys(state, MAX_REPLACED_KEY_COUNT, now)
    expired_state = add_replaced_keys(state, MAX_REPLACED_KEY_COUNT, 0)

    with pytest.raises(RequestError, match="limit of 12,000 replaced keys"):
        _replace_key(full_state, site, "new")
    assert "old" in _replace_key(full_state, worker, "new").key_replacements
    assert _replace_key(expired_state, site, "new").key_replacements == {"old": ("new", now)}


@pytest.mark.xfail(strict=True, raises=RequestError, reason="docs/known-issues.md")
def test_keys_of_a_retired_authority_do_not_stop_the_next_rotation():
    """10,000 sites renewed in the first rotation, and 2,000 have in the second."""
    state, expires_at = create_state_store(CheckedLeadership()).state, int(time.time()) + 86_400
    state = add_replaced_keys(state, MAX_REPLACED_KEY_COUNT, expires_at)
    authorities = Authorities(generation=2, certificate_pems=("second", "first"))
    state = state.replace(announcement=Announcement(authorities=authorities))
    site = Peer(Role.SITE, "a", "", key_id="old", expires_at=expires_at)

    assert "old" in _replace_key(state, site, "new").key_replacements
