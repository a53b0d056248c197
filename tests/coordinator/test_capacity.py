"""Whatever `init` and enrollment allow fits one vote."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from blockfed import ConfigurationError, RequestError
from blockfed.model import capacity
from blockfed.model.config import parse_config
from blockfed.model.evaluation import EvaluationReport
from blockfed.model.layout import Layout
from blockfed.model.manifest import BlockEntry, StoredChunk
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.model.version import VersionRecord
from blockfed.protocol.membership import SiteBatch, SiteChange, SiteRecord, SiteState
from blockfed.protocol.replicas import VOTE
from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.server.cluster.initialize import MAX_CHUNK_COUNT, initialize_federation
from blockfed.server.coordinator.api import evaluation, membership
from blockfed.server.coordinator.rules.round import OpenRound
from blockfed.server.coordinator.rules.uploads import MAX_BATCH_BYTES
from blockfed.server.metadata.peers import MemberSpec
from tests.coordinator.test_store_limits import (
    PARENT,
    CheckedLeadership,
    build_batch,
    create_state_store,
    create_uploads,
)
from tests.support import write_init_inputs

OPERATOR = Peer(Role.OPERATOR, "operator", "")


def build_config(block_names, modalities=()):
    blocks = (
        f'[[blocks]]\nname = "{name}"\ntensors = ["{name}"]\nmodalities = {list(modalities)}\n'
        for name in block_names
    )
    return f'name = "x"\n{"".join(blocks)}'


def build_state_store(block_count, modalities=()):
    names = [f"{index:064}" for index in range(block_count)]
    headers = dict.fromkeys(names, TensorHeader(dtype="F32", shape=(1,)))
    layout = Layout(build_schema(parse_config(build_config(names, modalities)), headers))
    state_store = create_state_store(CheckedLeadership())
    state_store.round = OpenRound(layout, PARENT)
    return state_store


def measure_record(site_count, block_count):
    state_store = build_state_store(block_count)
    batch = build_batch(state_store, create_uploads(site_count, block_count))
    norms = dict.fromkeys(state_store.round.layout.blocks, 1.2345678901234567e-300)
    updates = [
        update.replace(
            norms=norms, buffer_norms=norms, step_count=10**12, buffer_only_blocks=tuple(norms)
        )
        for update in batch.updates
    ]
    state_store.round.append_batch(batch.replace(updates=updates), {})
    ledger = state_store.round.build_ledger(norms, norms, {})
    return len(VersionRecord.build(None, "0" * 64, {}, ledger, 0).encode())


def test_largest_record_fits_one_vote():
    contribution_bytes = measure_record(100, 100) / 100**2
    site_bytes = measure_record(100, 1) / 100 - contribution_bytes
    digest = "0" * 64
    chunk = StoredChunk.model_validate(
        {
            "digest": digest,
            "optimizer_digests": [digest] * 2,
            "step": {"digest": digest, "base_digest": digest},
        }
    )
    entry = BlockEntry(revision=0, contributor_count=0, chunks=(chunk,) * 100)
    chunk_bytes = len(VersionRecord.build(None, digest, {"a": entry}, PARENT.ledger, 0).encode())
    metric_bytes = 2 * (capacity.MAX_METRIC_BYTES + MAX_BATCH_BYTES)  # each name also has a mean
    max_escaping_factor = 2

    assert (
        contribution_bytes * capacity.MAX_CONTRIBUTION_COUNT
        + site_bytes * capacity.MAX_SITE_COUNT
        + chunk_bytes / 100 * MAX_CHUNK_COUNT
        + max_escaping_factor * (metric_bytes + capacity.MAX_EVALUATION_BYTES)
    ) < VOTE.max_request_bytes


def test_init_refuses_too_many_blocks_for_the_planned_sites(tmp_path):
    names = [f"block-{index}" for index in range(751)]
    tensors = dict.fromkeys(names, np.zeros(1, np.float32))
    inputs = write_init_inputs(tmp_path, build_config(names), tensors, {})
    address = Address(node="replica-0", host="127.0.0.1", port=1)
    members = [MemberSpec(address=address, etcd_peer_port=2, etcd_client_port=3)]

    with pytest.raises(ConfigurationError, match=r"751 shared blocks.*300,000.*--sites 399 "):
        initialize_federation(*inputs, tmp_path / "out", members, [])
    initialize_federation(*inputs, tmp_path / "out", members, [], planned_site_count=399)


def test_enrollment_stops_at_the_capacity(monkeypatch):
    monkeypatch.setattr(capacity, "MAX_CONTRIBUTION_COUNT", 6)
    monkeypatch.setattr(capacity, "MAX_SITE_COUNT", 3)
    state_store = build_state_store(3, ["xray"])
    context = mock.AsyncMock(state_store=state_store, layout=state_store.round.layout)

    async def add_site(name, modalities, state=SiteState.INVITED):
        site = SiteRecord(name=name, credential_id=name, modalities=modalities, state=state)
        await membership.add_sites(context, OPERATOR, SiteBatch(sites=(site,)))

    async def scenario():
        await add_site("a", ("xray",))
        await add_site("b", ("xray",), SiteState.ENROLLED)
        state_store.registry["revoked"] = SiteRecord(
            name="revoked", credential_id="revoked", modalities=("xray",), state=SiteState.REVOKED
        )
        with pytest.raises(RequestError, match=r"'c', 3 sites could make 9 .* limit of 6"):
            await add_site("c", ("xray",))
        await add_site("c", ())
        with pytest.raises(RequestError, match="could make 9"):
            await membership.update_site(
                context, OPERATOR, SiteChange(name="c", modalities=("xray",))
            )
        with pytest.raises(RequestError, match="4 sites are above the limit of 3"):
            await add_site("d", ())
        monkeypatch.setattr(capacity, "MAX_SITE_COUNT", 1)  # an earlier release had no limit
        await membership.update_site(context, OPERATOR, SiteChange(name="a", modalities=()))

    asyncio.run(scenario())
    assert sorted(state_store.registry) == ["a", "b", "c", "revoked"]
    assert state_store.registry["a"].modalities == ()


def test_update_counts_without_its_metrics_once_the_round_has_too_many(monkeypatch, caplog):
    monkeypatch.setattr("blockfed.server.coordinator.rules.round.MAX_METRIC_BYTES", 1000)
    state_store = build_state_store(1)

    for upload in create_uploads(3, metric_count=1):  # of 623 bytes
        state_store.round.append_batch(build_batch(state_store, [upload]), {})

    assert [len(update.metrics) for update in state_store.round.updates.values()] == [1, 1, 0]
    assert "counts without its metrics" in caplog.text


def test_evaluations_wait_for_the_next_round_once_this_one_has_too_many(monkeypatch):
    report = EvaluationReport(site="a", version_number=0, example_count=1, metrics={"loss": 1})
    monkeypatch.setattr(evaluation, "MAX_EVALUATION_BYTES", 2 * len(report.encode()))

    evaluation._check_rate(mock.Mock(evaluations=[report]), "b", 1)
    with pytest.raises(RequestError, match=r"rate_limited.* bytes of evaluations"):
        evaluation._check_rate(mock.Mock(evaluations=[report] * 2), "b", 1)
