"""Masked rounds on real processes, with real clients."""

import asyncio
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from unittest import mock

import numpy as np
import pytest

from blockfed import Client
from blockfed.codec.masked import FRACTIONS_PER_UNIT, compute_scale, mask_values
from blockfed.model.codec import Encoding
from blockfed.model.manifest import VersionId
from blockfed.operator.masks import MaskAdministrator
from blockfed.protocol.errors import ErrorCode, RequestError, UpdateRefusedError
from blockfed.protocol.mask_administration import MaskSite
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_MASKING_PARAMETERS
from blockfed.security.envelopes import build_envelope, read_signing_key
from blockfed.site.diagnostics import diagnosis
from blockfed.site.privacy import masking
from blockfed.site.submission.delivery import UpdateDelivery
from blockfed.site.submission.upload import UpdateSender
from blockfed.testing import LocalCluster
from tests.cluster.federation import TIMEOUT, RawSite, add_noise, assert_is_mean, write_inputs
from tests.support import wait_until

MAX_DELTA = 0.25
SITE_COUNT = 5
BLOCKS = ("fusion", "encoder.xray")
SECTION = f"[secure_aggregation]\nenabled = true\nmax_delta = {MAX_DELTA}\nmax_buffer_value = 4"


class MaskedFederation:
    def __init__(self, cluster, stack):
        self.cluster = cluster
        self.directories = [cluster.enroll_site(f"site-{i}", ["xray"]) for i in range(SITE_COUNT)]
        self.clients = [stack.enter_context(Client(path)) for path in self.directories]
        self.raw_site = stack.enter_context(RawSite(self.directories[0]))
        call = self.raw_site._leader.call(GET_MASKING_PARAMETERS, Empty())
        self.parameters = self.raw_site.run_coroutine(call, TIMEOUT)

    def fetch_version(self):
        return self.clients[0].fetch_version(timeout=TIMEOUT)

    def submit_update(self, index, count=100, tensors=None, **options):
        base = self.clients[index].fetch_version(timeout=TIMEOUT)
        tensors, counts = tensors or add_noise(base, index), dict.fromkeys(BLOCKS, count)
        return self.clients[index].submit_update(base, tensors, counts, timeout=TIMEOUT, **options)

    def close_round(self):
        """Return the hold reason of each of `BLOCKS`."""
        record = self.cluster.operator.get_record(self.cluster.close_round(TIMEOUT), TIMEOUT)
        return [record.ledger.blocks[block].hold_reason for block in BLOCKS]

    def build_declaration(self, *, is_masked=True):
        version = self.fetch_version()
        base = VersionId(number=version.number, digest=version.digest)
        declaration = self.raw_site.build_declaration(base, {"fusion": 100})
        if not is_masked:
            return declaration
        schema_digest = self.cluster.operator.get_record(base.number, TIMEOUT).header.schema_digest
        mask = masking.UpdateMask(self.directories[0], self.parameters, base.number, schema_digest)
        declaration = mask.attach_envelope(self.raw_site.layout, declaration)
        return declaration.replace(encoding=Encoding.MASKED, norms={"fusion": 1})


@contextmanager
def start_federation(directory):
    inputs = write_inputs(directory, fusion=SECTION)
    with LocalCluster(*inputs, directory, 1, 3) as cluster, ExitStack() as stack:
        yield MaskedFederation(cluster, stack)


def override_parameters(**changes):
    async def fetch_parameters(*arguments):
        return (await masking.fetch_masking_parameters(*arguments)).replace(**changes)

    return mock.patch("blockfed.site.site.fetch_masking_parameters", fetch_parameters)


@contextmanager
def select_width(*, is_wide):
    """Unless `is_wide`, the leader announces no wide chunks, and a site adds none, as in 0.3.1."""
    with ExitStack() as stack:
        if not is_wide:
            stack.enter_context(override_parameters(wide_chunks=""))
            stack.enter_context(mock.patch.object(masking, "widen_chunks", return_value=""))
        yield


@pytest.fixture(scope="module")
def masked(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("masked")) as federation:
        yield federation


@pytest.fixture
def unshared_federation(tmp_path):
    """For a test whose norms or holds would change the limits of later tests."""
    with start_federation(tmp_path) as federation:
        yield federation


@pytest.mark.parametrize("indexes", [(0, 1, 2), (4, 2, 0), (3, 1, 4, 0), (4, 3, 2, 1, 0)])
@pytest.mark.parametrize("narrow_indexes", [(), (0,), range(SITE_COUNT)])
def test_any_subset_and_order_equals_the_integer_reference(masked, indexes, narrow_indexes):
    resolution = 1 if narrow_indexes else FRACTIONS_PER_UNIT
    name, base = "fusion.weight", masked.fetch_version()
    old_values, scale = (
        base.tensors[name],
        compute_scale(MAX_DELTA, masked.parameters.weight_capacity),
    )
    units, total_weight = np.zeros(old_values.shape, np.int64), 0
    for index in indexes:
        tensors, count = add_noise(base, index), int(masked.parameters.weight_limit) - index
        for row, bound in enumerate(np.float32([MAX_DELTA, -MAX_DELTA])):
            is_exact = old_values[row] + bound - old_values[row] == bound
            tensors[name][row] = old_values[row] + bound * is_exact
            assert is_exact.any()
        with select_width(is_wide=index not in narrow_indexes):
            masked.submit_update(index, count, tensors)
        products = (tensors[name] - old_values) * np.float32(count / scale)
        units += np.rint(products * resolution).astype(np.int64)
        total_weight += count

    assert masked.close_round() == [None, None]

    mean = (units / resolution).astype(np.float32) * np.float32(scale) / np.float32(total_weight)
    np.testing.assert_array_equal(masked.fetch_version().tensors[name], old_values + mean)


def test_wrong_mask_holds_only_its_block_and_raises_an_alert(masked):
    base, faulty_chunk = masked.fetch_version(), masked.raw_site.layout.blocks["fusion"].chunks[1]

    def mask_wrongly(values, seed, chunk_index, **options):
        seed = secrets.token_bytes(32) if chunk_index == faulty_chunk.index else seed
        return mask_values(values, seed, chunk_index, **options)

    submissions = [masked.submit_update(index) for index in range(3)]
    with mock.patch.object(masking, "mask_values", mask_wrongly):
        masked.submit_update(3)

    assert masked.close_round() == ["invalid_masked_sum", None]
    outcome = submissions[0].wait(TIMEOUT)
    assert (outcome.held_blocks, outcome.counted_blocks) == (["fusion"], ["encoder.xray"])
    new_values = masked.fetch_version().tensors["fusion.weight"]
    np.testing.assert_array_equal(new_values, base.tensors["fusion.weight"])
    assert "invalid_masked_sum" in str(masked.cluster.operator.get_status(TIMEOUT).alerts)


@pytest.mark.parametrize("value", [-3.9, 100])
def test_negative_or_excessive_mean_of_a_variance_holds_the_block(masked, value):
    def mask_other_values(values, seed, chunk_index, *, max_value, **options):
        values = values.copy()  # the site checks the original
        if max_value != MAX_DELTA:
            values[:] = value
        return mask_values(values, seed, chunk_index, max_value=100, **options)

    masked.submit_update(0)
    masked.submit_update(1)
    with mock.patch.object(masking, "mask_values", mask_other_values):
        masked.submit_update(2)

    assert masked.close_round() == [None, "invalid_masked_sum"]


def test_dominant_site_holds_its_blocks(unshared_federation):
    masked = unshared_federation
    submissions = [masked.submit_update(i, count) for i, count in enumerate([100, 100, 801])]

    assert masked.close_round() == ["mask_sum_withheld"] * 2
    assert set(submissions[2].wait(TIMEOUT).held_blocks) == set(BLOCKS)


@pytest.mark.parametrize(("count", "min_contributors"), [(1300, 3), (100, 5)])
def test_site_that_keeps_holding_a_block_sits_out_one_round(
    unshared_federation, count, min_contributors
):
    masked = unshared_federation

    def submit_updates():
        for index in range(3):
            masked.submit_update(index)
        masked.submit_update(3, count)

    policy_path = masked.directories[3] / "policy.toml"
    policy = policy_path.read_text()
    policy_path.write_text(f"min_contributors = {min_contributors}\n{policy}")
    try:
        for _ in range(2):
            submit_updates()
            assert masked.close_round() == ["mask_sum_withheld"] * 2

        with pytest.raises(UpdateRefusedError, match="this round runs without it"):
            submit_updates()
        base = masked.clients[3].fetch_version(timeout=TIMEOUT)
        assert masked.close_round() == [None, None]

        arguments = base, add_noise(base, 3), dict.fromkeys(BLOCKS, count)
        with pytest.raises(UpdateRefusedError, match="this round runs without it"):  # a retry
            masked.clients[3].submit_update(*arguments, timeout=TIMEOUT)
    finally:
        policy_path.write_text(policy)


def commit_counts(masked, counts):
    """Return the hold reasons and the last site's weight. A refusal leaves that site out."""
    for index, count in enumerate(counts):
        with suppress(UpdateRefusedError):
            masked.submit_update(index, count)
    hold_reasons = masked.close_round()
    ledger = masked.cluster.operator.get_record(masked.fetch_version().number, TIMEOUT).ledger
    return hold_reasons, ledger.updates[-1].weights["fusion"]


def test_dominant_site_keeps_its_weight_until_the_operator_lowers_it(unshared_federation):
    masked, counts = unshared_federation, [100, 100, 1000]
    for _ in range(4):
        assert commit_counts(masked, counts) == (["mask_sum_withheld"] * 2, 1000)

    masked.cluster.operator.update_site(masked.directories[2].name, weight_multiplier=0.5)

    base = masked.fetch_version()
    assert commit_counts(masked, counts) == ([None, None], 500)
    tensor_sets = [add_noise(base, index) for index in range(3)]
    assert_is_mean(masked.fetch_version(), "fusion.weight", tensor_sets, [100, 100, 500])


def register_site(masked, weight_limit):
    site = MaskSite(name="large", signing_key="0" * 64, weight_limit=weight_limit)
    with MaskAdministrator(masked.cluster.mask_service_directory) as administrator:
        administrator.add_sites([site], TIMEOUT)


def test_round_accepts_updates_from_before_and_after_a_registration(unshared_federation):
    masked = unshared_federation
    base, counts = masked.fetch_version(), dict.fromkeys(BLOCKS, 100)
    masked.submit_update(0)
    stored = store_unsent_update(masked.directories[1], base, add_noise(base, 1), counts)

    register_site(masked, 100 * masked.parameters.weight_limit)

    assert masked.submit_update(1).update_id == stored.update_id
    masked.clients[2].start_update(base, add_noise(base, 2), counts).wait_until_accepted(TIMEOUT)
    assert masked.close_round() == [None, None]
    assert_is_mean(masked.fetch_version(), "fusion.weight", [add_noise(base, i) for i in range(3)])


def test_stored_update_with_an_old_capacity_is_refused_and_can_be_repeated(unshared_federation):
    masked, directory = unshared_federation, unshared_federation.directories[0]
    base = masked.fetch_version()
    store_unsent_update(directory, base, add_noise(base, 0), dict.fromkeys(BLOCKS, 100))
    masked.cluster.operator.pause_rounds(TIMEOUT)
    masked.cluster.operator.set_weight_capacity(2**23, TIMEOUT)

    with (
        resume_update(directory) as (_, submission),
        pytest.raises(UpdateRefusedError, match="weight_capacity"),
    ):
        submission.wait_until_accepted(TIMEOUT)

    for index in range(3):
        masked.submit_update(index)
    assert masked.close_round() == [None, None]
    assert_is_mean(masked.fetch_version(), "fusion.weight", [add_noise(base, i) for i in range(3)])


@contextmanager
def resume_update(directory):
    """Yield a new client and its submission, which is not sent before it is listed."""
    is_listed = threading.Event()

    async def wait_until_listed(*_):
        await asyncio.to_thread(is_listed.wait, TIMEOUT)

    with (
        mock.patch.object(UpdateDelivery, "_wait_for_lower_bases", wait_until_listed),
        Client(directory) as client,
    ):
        submissions = client.pending_submissions
        is_listed.set()
        yield client, *submissions


def store_unsent_update(directory, *arguments):
    with (
        mock.patch.object(UpdateSender, "wait_until_accepted", side_effect=OSError),
        Client(directory) as client,
    ):
        submission = client.start_update(*arguments, timeout=TIMEOUT)
        client.close(persist=False)
    return submission


def test_site_check_counts_wide_chunks(masked, monkeypatch):
    sizes, assess_link = [], diagnosis.assess_link

    def record_size(requirements, *rates):
        sizes.append(requirements.upload_bytes)
        return assess_link(requirements, *rates)

    monkeypatch.setattr(diagnosis, "assess_link", record_size)
    layout = masked.raw_site.layout

    asyncio.run(diagnosis.Diagnosis(masked.directories[0]).run_checks())

    blocks = layout.get_permitted_blocks(["xray"])
    assert sizes == [2 * layout.compute_transfer_size(blocks, Encoding.MASKED)]


def test_operator_cannot_lower_the_minimum_of_the_mask_service(masked):
    masked.cluster.operator.change_settings({"rounds.min_contributors": 2}, TIMEOUT)
    masked.submit_update(0)
    masked.submit_update(1)

    hold_reasons = masked.close_round()

    masked.cluster.operator.change_settings({"rounds.min_contributors": 3}, TIMEOUT)
    assert hold_reasons == ["mask_sum_withheld"] * 2


def test_buffer_only_contributions_do_not_release_the_parameters(masked):
    base, name = masked.fetch_version(), "xray.norm.running_var"
    for index in range(3):
        masked.submit_update(index, buffer_only_blocks=["encoder.xray"] if index else [])

    assert masked.close_round() == [None, "too_few_parameter_contributors"]

    tensors = masked.fetch_version().tensors
    np.testing.assert_array_equal(tensors["xray.weight"], base.tensors["xray.weight"])
    expected = np.mean([add_noise(base, index)[name] for index in range(3)], axis=0)
    np.testing.assert_allclose(tensors[name], expected, rtol=0, atol=1e-4)


def test_lower_min_contributors_after_the_seal_does_not_hold_the_buffers(unshared_federation):
    masked, name = unshared_federation, "xray.norm.running_var"
    cluster, base = masked.cluster, masked.fetch_version()
    cluster.operator.change_settings({"rounds.min_contributors": 4})
    for index in range(4):
        masked.submit_update(index, buffer_only_blocks=[] if index else ["encoder.xray"])
    cluster.workers[0].pause()  # delays the commit by the worker's timeout
    with ThreadPoolExecutor() as executor:
        hold_reasons = executor.submit(masked.close_round)
        wait_until(lambda: hold_reasons.done() or cluster.operator.get_status(TIMEOUT).is_sealed)

        cluster.operator.change_settings({"rounds.min_contributors": 3})
        cluster.workers[0].resume()

    assert hold_reasons.result() == [None, "too_few_parameter_contributors"]
    expected = np.mean([add_noise(base, index)[name] for index in range(4)], axis=0)
    np.testing.assert_allclose(masked.fetch_version().tensors[name], expected, rtol=0, atol=1e-4)


def test_ledger_has_the_weights_that_the_sites_applied(masked):
    old_base, limit = masked.fetch_version(), masked.parameters.weight_limit
    masked.close_round()
    masked.clients[0].submit_update(old_base, add_noise(old_base, 0), {"fusion": 2000})
    masked.submit_update(1, 2000)
    masked.submit_update(2, 2 * int(limit))

    assert masked.close_round() == [None, "too_few_contributors"]

    ledger = masked.cluster.operator.get_record(old_base.number + 2, TIMEOUT).ledger
    weights = [update.weights["fusion"] for update in ledger.updates]
    assert weights == pytest.approx([2000 / 2**0.5, 2000, limit])


def test_guard_refuses_a_declared_norm_and_a_count_that_it_cannot_limit(unshared_federation):
    masked = unshared_federation
    for _ in range(2):  # the first round's updates set the second's limits
        masked.close_round()
        base = masked.fetch_version()
        for index in range(1, SITE_COUNT):
            masked.submit_update(index, 10, add_noise(base, index, scale=1e-5))

    with pytest.raises(UpdateRefusedError, match="norm_outlier"):
        masked.submit_update(0, 10, add_noise(base, 0, scale=0.03))
    with pytest.raises(UpdateRefusedError, match="invalid_example_count"):
        masked.submit_update(0, 4000, add_noise(base, 0, scale=1e-5))

    assert masked.close_round() == [None, None]


def test_plaintext_declaration_gets_no_grant(masked):
    status = masked.raw_site.submit_declaration(masked.build_declaration(is_masked=False))

    assert (status.plan, status.refusal.reason) == (None, "masking_required")


@pytest.mark.parametrize(
    ("header_changes", "section_changes", "expected_detail"),
    [
        ({"site": "site-1"}, {}, "is for site 'site-1'"),
        ({"base_number": 1000}, {}, "base version 1000"),
        ({}, {"scale": 1.0}, "scales differ"),
        ({}, {"stop": 1}, "chunks or scales differ"),
        ({}, {"weight": 101.0}, "weight 101, above 100"),
        ({"service_key": "09" + "00" * 31}, {}, "another key"),
    ],
)
def test_envelope_must_match_the_declaration(
    masked, header_changes, section_changes, expected_detail
):
    declaration = masked.build_declaration()
    header = declaration.envelope.header
    sections = tuple(section._replace(**section_changes) for section in header.sections)
    header = header.replace(sections=sections, **header_changes)
    envelope = build_envelope(header, bytes(32), read_signing_key(masked.directories[0]))

    refusal = masked.raw_site.submit_declaration(declaration.replace(envelope=envelope)).refusal

    assert refusal.reason == "invalid_envelope"
    assert expected_detail in refusal.detail


@pytest.mark.parametrize(
    ("changes", "expected_detail"),
    [({"signature": "0" * 128}, "not signed"), ({"header_json": "[]"}, "malformed")],
)
def test_corrupt_envelope_gets_no_grant(masked, changes, expected_detail):
    declaration = masked.build_declaration()
    envelope = type(declaration.envelope)(**declaration.envelope.model_dump() | changes)

    refusal = masked.raw_site.submit_declaration(declaration.replace(envelope=envelope)).refusal

    assert expected_detail in refusal.detail


def test_worker_refuses_a_plaintext_frame_of_a_masked_update(masked):
    declaration = masked.build_declaration()
    plan = masked.raw_site.submit_declaration(declaration).plan
    frame = masked.raw_site.build_frames(declaration, 0.1)[0]._replace(encoding=Encoding.FLOAT32)

    with pytest.raises(RequestError) as error:
        masked.raw_site.send_frames(plan, [frame])

    assert error.value.code is ErrorCode.BAD_REQUEST


def test_retry_keeps_its_outcome_after_the_parameters_change(masked, monkeypatch):
    async def double_capacity(*arguments):
        parameters = await masking.fetch_masking_parameters(*arguments)
        return parameters.replace(weight_capacity=2 * parameters.weight_capacity)

    client, base = masked.clients[0], masked.fetch_version()
    arguments = base, add_noise(base, 0), {"fusion": 100}
    submission = client.submit_update(*arguments, timeout=TIMEOUT)
    masked.close_round()
    outcome = submission.wait(TIMEOUT)
    monkeypatch.setattr("blockfed.site.site.fetch_masking_parameters", double_capacity)

    assert client.submit_update(*arguments, timeout=TIMEOUT).wait(TIMEOUT) == outcome


def commit_small_values(directory, narrow_count):
    """Return the version's deltas and variances, relative to the 0.4 units of three sites."""
    with start_federation(directory) as masked:
        base, capacity = masked.fetch_version(), masked.parameters.weight_capacity
        delta, variance = (0.4 * compute_scale(x, capacity) for x in (MAX_DELTA, 4))
        tensors = base.tensors | {"xray.norm.running_var": np.full(8, variance, np.float32)}
        tensors["fusion.weight"] = tensors["fusion.weight"] + np.float32(delta)
        for index in range(3):
            with select_width(is_wide=index >= narrow_count):
                masked.submit_update(index, 1, tensors)
        assert masked.close_round() == [None, None]
        result = masked.fetch_version().tensors
    deltas = result["fusion.weight"] - base.tensors["fusion.weight"]
    return deltas / delta, result["xray.norm.running_var"] / variance


@pytest.mark.parametrize("narrow_count", [1, 3])
def test_values_below_half_a_unit_are_kept_in_expectation(tmp_path, caplog, narrow_count):
    delta_ratios, variance_ratios = commit_small_values(tmp_path, narrow_count)

    assert delta_ratios.mean() == pytest.approx(1, abs=0.1)  # 8 standard deviations
    assert variance_ratios.min() > 0.8
    assert "below one unit" in caplog.text


def test_each_value_below_one_unit_is_kept(tmp_path, caplog):
    delta_ratios, variance_ratios = commit_small_values(tmp_path, narrow_count=0)

    np.testing.assert_allclose(delta_ratios, 1, rtol=0.1)  # the base's float32 spacing is up to 4%
    np.testing.assert_allclose(variance_ratios, 1, rtol=1e-4)
    assert "below one unit" not in caplog.text


def test_each_value_below_one_unit_is_kept_without_announced_wide_chunks(tmp_path):
    with override_parameters(wide_chunks=""):
        delta_ratios, _ = commit_small_values(tmp_path, narrow_count=0)

    np.testing.assert_allclose(delta_ratios, 1, rtol=0.1)


def test_each_value_below_one_unit_is_kept_beside_an_unchanged_tensor(tmp_path):
    with start_federation(tmp_path) as masked, override_parameters(wide_chunks=""):
        base = masked.fetch_version().tensors
        delta = np.float32(0.4 * compute_scale(MAX_DELTA, masked.parameters.weight_capacity))
        for index, factor in enumerate([0, 1.5, 1.5]):
            changes = {"fusion.weight": base["fusion.weight"] + factor * delta}
            masked.submit_update(index, 1, base | changes)
        assert masked.close_round() == [None, None]
        deltas = masked.fetch_version().tensors["fusion.weight"] - base["fusion.weight"]

    np.testing.assert_allclose(deltas / delta, 1, rtol=0.1)


def test_buffer_only_contribution_does_not_narrow_the_parameters(unshared_federation):
    masked = unshared_federation
    base = masked.fetch_version()
    tensors = base.tensors | {"xray.weight": base.tensors["xray.weight"] + np.float32(6e-6)}
    masked.submit_update(3, 1, tensors, buffer_only_blocks=["encoder.xray"])
    for index in range(3):
        masked.submit_update(index, 1, tensors)

    assert masked.close_round() == [None, None]

    assert_is_mean(masked.fetch_version(), "xray.weight", [tensors])


def test_worker_refuses_a_narrow_frame_of_a_wide_chunk(masked):
    declaration = masked.build_declaration()
    plan = masked.raw_site.submit_declaration(declaration).plan
    frame = masked.raw_site.build_frames(declaration, 0.1)[0]._replace(encoding=Encoding.MASKED)

    with pytest.raises(RequestError, match=f"expected {2 * frame.payload.nbytes} "):
        masked.raw_site.send_frames(plan, [frame])


def test_sites_are_accepted_once_their_common_min_contributors_is_reached(tmp_path):
    with start_federation(tmp_path) as federation, ExitStack() as stack:
        for index, directory in enumerate(federation.directories):
            federation.clients[index].close()
            path = directory / "policy.toml"
            path.write_text(f"min_contributors = {SITE_COUNT}\n{path.read_text()}")
            federation.clients[index] = stack.enter_context(Client(directory))
        hold_reasons = []
        for site_count in (SITE_COUNT - 1, SITE_COUNT - 1, SITE_COUNT):
            for index in range(site_count):
                federation.submit_update(index)
            hold_reasons.append(federation.close_round())

    assert hold_reasons == [["mask_sum_withheld"] * 2] * 2 + [[None, None]]
