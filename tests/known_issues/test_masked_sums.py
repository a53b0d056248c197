"""What secure aggregation does not conceal or count. See docs/known-issues.md."""

import math

import numpy as np
import pytest

from blockfed import Client
from blockfed.codec.masked import mask_values
from blockfed.model.config import parse_config
from blockfed.model.layout import Layout
from blockfed.model.ledger import Ledger
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol import masks, membership
from blockfed.server.coordinator.rules.wide_chunks import select_wide_chunks
from tests.cluster.test_secure_aggregation import (
    commit_small_values,
)
from tests.deterministic.masked import MaskAuditor
from tests.deterministic.test_masked_rounds import (
    crash_workers,
    get_hold_reasons,
    run_with_history,
    run_without_history,
)
from tests.deterministic.test_operator_commands import delay_commit, wait_for_record
from tests.deterministic.test_regressions import connect_operator
from tests.masks.harness import PARAMETERS, TIMEOUT, ServiceClient, create_cluster

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_operator_cannot_choose_the_members_of_a_sum(tmp_path):
    with create_cluster(tmp_path) as cluster, (service := ServiceClient(cluster)).administrator:
        envelopes = service.build_envelopes(9)
        service.prepare_masks(1, envelopes)

        replies = [service.seal_round(n + 1, envelopes[3 * n : 3 * n + 3]) for n in range(3)]

    assert [reply.released for reply in replies] != [(PARAMETERS.id,)] * 3


def test_sum_does_not_resemble_its_largest_member(tmp_path):
    deltas = np.random.default_rng(0).normal(0, 0.01, (3, 100)).astype(np.float32)
    with create_cluster(tmp_path) as cluster:
        for index, example_count in enumerate((79, 11, 10)):
            with Client(cluster.enroll_site(f"site-{index}")) as client:
                base = client.fetch_version(timeout=TIMEOUT)
                tensors, counts = {"weight": deltas[index]}, {"trunk": example_count}
                client.submit_update(base, tensors, counts, timeout=TIMEOUT)
        number = cluster.close_round(TIMEOUT)
        with Client(cluster.enroll_site("reader")) as client:
            mean = client.fetch_version(number, timeout=TIMEOUT).tensors["weight"].copy()

    assert not mean.any() or np.corrcoef(mean, deltas[0])[0, 1] < 0.9


def test_other_members_count_although_a_sealed_update_is_lost():
    hold_reasons = {}

    async def scenario(simulation):
        MaskAuditor(simulation)
        number = await delay_commit(simulation, masks.SEAL_ROUND.path)
        (node := simulation.workload.sites[3].node).crash()
        crash_workers(simulation)
        hold_reasons.update(get_hold_reasons(await wait_for_record(simulation, number)))
        node.start()

    run_with_history(scenario)

    assert "trunk" not in hold_reasons


def test_other_members_count_although_a_sealed_member_is_revoked():
    hold_reasons = {}

    async def scenario(simulation):
        number = await delay_commit(simulation, masks.SEAL_ROUND.path)
        simulation.workload.sites[3].node.crash()
        request = membership.SiteName(name="site-3")
        await connect_operator(simulation).call(membership.REVOKE_SITE, request)
        hold_reasons.update(get_hold_reasons(await wait_for_record(simulation, number)))

    run_without_history(scenario)

    assert "trunk" not in hold_reasons


def test_other_members_count_beside_a_wrong_mask(tmp_path, monkeypatch):
    def mask_wrongly(values, _seed, *arguments, **options):
        return mask_values(values, bytes(32), *arguments, **options)

    with create_cluster(tmp_path) as cluster:
        for index in range(4):
            if index == 3:
                monkeypatch.setattr("blockfed.site.privacy.masking.mask_values", mask_wrongly)
            with Client(cluster.enroll_site(f"site-{index}")) as client:
                base = client.fetch_version(timeout=TIMEOUT)
                tensors = {"weight": np.full(100, 0.01, np.float32)}
                client.submit_update(base, tensors, {"trunk": 100}, timeout=TIMEOUT)
        record = cluster.operator.get_record(cluster.close_round(TIMEOUT), TIMEOUT)

    assert get_hold_reasons(record) == {}


def test_block_of_k_sites_advances_beside_a_dominant_one(tmp_path):
    with create_cluster(tmp_path) as cluster:
        directories = [cluster.enroll_site(f"site-{index}") for index in range(3)]
        for _ in range(3):
            for directory, count in zip(directories, [100, 100, 1000], strict=True):
                with Client(directory) as client:
                    base = client.fetch_version(timeout=TIMEOUT)
                    tensors = {"weight": np.full(100, 0.01, np.float32)}
                    client.submit_update(base, tensors, {"trunk": count}, timeout=TIMEOUT)
            record = cluster.operator.get_record(cluster.close_round(TIMEOUT), TIMEOUT)

    assert get_hold_reasons(record) == {}


def test_each_value_below_one_unit_is_kept_beside_a_narrow_update(tmp_path):
    delta_ratios, _ = commit_small_values(tmp_path, narrow_count=1)

    np.testing.assert_allclose(delta_ratios, 1, rtol=0.1)


def test_chunk_of_over_8_mib_is_wide():
    """A narrow chunk has the noise of the previous test. `init` of 0.4.0 allowed this size."""
    blocks = 'blocks = [{ name = "trunk", tensors = ["*"] }]'
    config = parse_config(f'name = "x"\n{blocks}\ncluster.chunk_bytes = {16 << 20}')
    layout = Layout(build_schema(config, {"weight": TensorHeader(dtype="F32", shape=(3 << 20,))}))

    assert select_wide_chunks(layout, Ledger(), 1, math.inf) == {0}
