"""Bad updates get an error that names the cause, and count for nothing."""

import dataclasses

import numpy as np
import pytest

from blockfed import RefusalReason, RequestError, UpdateRefusedError
from blockfed.model.codec import Encoding
from blockfed.model.manifest import VersionId
from blockfed.protocol.rpc import Frame
from blockfed.protocol.sites import UpdateState
from tests.cluster.federation import TIMEOUT, add_noise, assert_is_mean
from tests.cluster.test_aggregation import train_and_submit
from tests.support import edit_grant

FUSION = {"fusion": 5}
NAN_BIAS = np.full(70, np.nan, np.float32)


@pytest.fixture
def base(federation):
    """The open round's base. Afterwards, the round must commit the mean of three good updates."""
    clients = federation.add_clients(3)
    base = clients[0].fetch_version(timeout=TIMEOUT)
    trained = [add_noise(base, seed) for seed in range(3)]
    for client, tensors in zip(clients, trained, strict=True):
        client.submit_update(base, tensors, FUSION, timeout=TIMEOUT)
    yield base
    federation.close_round()
    assert_is_mean(clients[0].fetch_version(timeout=TIMEOUT), "fusion.weight", trained)
    for client in clients:
        client.close()


@pytest.mark.parametrize(
    ("changes", "counts", "expected_message"),
    [
        pytest.param(
            {"fusion.bias": np.zeros(71)}, FUSION, r"schema_mismatch.*\(71,\)", id="shape"
        ),
        pytest.param(
            {"fusion.bias": np.zeros(70, int)}, FUSION, "schema_mismatch.*int", id="dtype"
        ),
        pytest.param({"fusion.bias": None}, FUSION, "schema_mismatch.*missing", id="missing"),
        pytest.param({"extra": np.zeros(1)}, FUSION, "schema_mismatch.*extra", id="unknown_tensor"),
        pytest.param({"fusion.bias": NAN_BIAS}, FUSION, "non_finite_value.*fusion.bias", id="nan"),
        pytest.param({"fusion.bias": NAN_BIAS}, {"fusion": 0}, "non_finite", id="precedence"),
        pytest.param({}, {"fusoin": 5}, "schema_mismatch.*fusoin", id="unknown_block"),
        pytest.param({}, {"encoder.pathology": 5}, "block_not_permitted", id="modality"),
        pytest.param({}, {"head.local": 5}, "block_not_permitted.*private", id="private"),
        pytest.param({}, {"fusion": 0}, "invalid_example_count", id="zero_count"),
        pytest.param({}, {"fusion": -3}, "invalid_example_count", id="negative_count"),
        pytest.param({}, {"fusion": 2.5}, "invalid_example_count", id="fractional_count"),
        pytest.param({}, {"fusion": 10**30}, "invalid_example_count", id="huge_count"),
        pytest.param({}, {}, "invalid_example_count.*no block", id="no_block"),
    ],
)
def test_client_update_is_refused(federation, base, changes, counts, expected_message):
    (client,) = federation.add_clients(1)
    tensors = {k: v for k, v in (add_noise(base, 7) | changes).items() if v is not None}

    for _ in range(2):  # a retry gets the same outcome
        with pytest.raises(UpdateRefusedError, match=expected_message):
            client.submit_update(base, tensors, counts, timeout=TIMEOUT)

    assert {path.name for path in (client.directory / "outbox").iterdir()} <= {"spare", ".lock"}


def test_outlier_is_refused_and_leaves_the_mean_of_the_other_updates(federation):
    client, *other_clients = federation.add_clients(4)
    for _ in range(2):  # the first round's updates set the second's limits
        federation.close_round()
        trained, counts, _ = train_and_submit(other_clients, ["fusion"])
    base = client.fetch_version(timeout=TIMEOUT)
    tensors = add_noise(base, 7) | {"fusion.bias": np.full(70, 1e4)}

    for _ in range(2):  # a retry gets the same outcome
        with pytest.raises(UpdateRefusedError, match="norm_outlier"):
            client.submit_update(base, tensors, FUSION, timeout=TIMEOUT)

    assert {path.name for path in (client.directory / "outbox").iterdir()} <= {"spare", ".lock"}
    federation.close_round()
    assert_is_mean(client.fetch_version(timeout=TIMEOUT), "fusion.weight", trained, counts)


def test_unknown_base_takes_precedence_and_a_refusal_does_not_use_up_the_base(federation):
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    bad_tensors = add_noise(base, 1) | {"fusion.bias": NAN_BIAS}

    with pytest.raises(UpdateRefusedError) as refusal:
        client.submit_update(dataclasses.replace(base, number=10**6), bad_tensors, FUSION)
    with pytest.raises(UpdateRefusedError, match="non_finite_value"):
        client.submit_update(base, bad_tensors, FUSION)
    submission = client.submit_update(base, add_noise(base, 1), FUSION, timeout=TIMEOUT)

    assert refusal.value.reason is RefusalReason.UNKNOWN_BASE_VERSION
    assert federation.close_round() == submission.wait(TIMEOUT).version_number


@pytest.mark.parametrize(
    ("counts", "expected_reason"),
    [
        ({"nothing": 1}, "schema_mismatch"),
        ({"fusion": 1, "encoder.pathology": 1}, "block_not_permitted"),
        ({"head.local": 1}, "block_not_permitted"),
        ({"fusion": -1}, "invalid_example_count"),
    ],
)
def test_raw_declaration_is_refused(federation, base, counts, expected_reason):
    site = federation.add_raw_site()

    assert (
        site.submit_declaration(site.build_declaration(base.id, counts)).refusal.reason
        == expected_reason
    )


def test_raw_base_with_another_digest_is_unknown(federation, base):
    site = federation.add_raw_site()
    declaration = site.build_declaration(VersionId(number=base.number, digest="0" * 64), FUSION)

    assert site.submit_declaration(declaration).refusal.reason == "unknown_base_version"


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_raw_non_finite_chunk_refuses_every_block(federation, base, value):
    site = federation.add_raw_site()
    declaration = site.build_declaration(base.id, {"fusion": 1000, "encoder.xray": 1000})
    plan = site.submit_declaration(declaration).plan
    frames = site.build_frames(declaration, 0.01)[:-1] + site.build_frames(declaration, value)[-1:]
    site.send_frames(plan, frames)

    assert site.report_completion(plan, frames).refusal.reason == "non_finite_value"


def test_raw_bad_chunks_are_rejected(federation, base):
    site, other_site = federation.add_raw_site(), federation.add_raw_site()
    declaration = site.build_declaration(base.id, FUSION)
    plan = site.submit_declaration(declaration).plan
    index, payload, _ = site.build_frames(declaration, 0.01)[0]
    owner = plan.routing.get_address(index)
    undeclared_index = site.layout.blocks["encoder.xray"].trainable_chunks[0].index
    wider_grant = edit_grant(
        plan.grant, declaration=site.build_declaration(base.id, {"encoder.xray": 1})
    )
    cases = [
        (site, plan, Frame(index, payload[:-4]), "has 4092 bytes; expected 4096"),
        (site, plan, Frame(index, memoryview(bytes(8192))), "has 8192 bytes; expected 4096"),
        (site, plan, Frame(undeclared_index, payload), "undeclared block 'encoder.xray'"),
        (site, plan, Frame(10**6, payload), "no chunk 1000000"),
        (site, plan.replace(grant=wider_grant), Frame(undeclared_index, payload), "forbidden"),
        (other_site, plan, Frame(index, payload), "forbidden"),
    ]
    for sender, used_plan, frame, expected_message in cases:
        with pytest.raises(RequestError, match=expected_message):
            sender.send_frames(used_plan, [frame], owner)


def test_raw_partial_upload_that_claims_completion_is_not_accepted(federation, base):
    site = federation.add_raw_site()
    declaration = site.build_declaration(base.id, {"fusion": 1000, "encoder.xray": 1000})
    plan, frames = site.submit_declaration(declaration).plan, site.build_frames(declaration, 0.01)
    site.send_frames(plan, frames[:-1])

    assert site.report_completion(plan, frames[:-1]).state is UpdateState.UPLOADING


def test_raw_chunks_of_two_contents_do_not_blend(federation, base):
    site = federation.add_raw_site()
    declaration = site.build_declaration(base.id, {"fusion": 1000})
    plan = site.submit_declaration(declaration).plan
    first, second = site.build_frames(declaration, 0.01), site.build_frames(declaration, 0.02)
    site.send_frames(plan, first[:2] + second)

    status = site.report_completion(plan, second)

    assert status.state is UpdateState.UPLOADING
    assert status.plan.grant.upload_id != plan.grant.upload_id


@pytest.mark.parametrize("example_counts", [{"encoder.pathology": 1}, {"fusion": 0}])
@pytest.mark.parametrize(
    "fields", [{"buffer_only_blocks": ("fusion",)}, {"encoding": Encoding.INT4}]
)
def test_schema_mismatch_precedes_permissions_and_counts(federation, example_counts, fields):
    site = federation.add_raw_site()
    base = federation.cluster.operator.get_status(TIMEOUT).latest
    declaration = site.build_declaration(base, example_counts).replace(**fields)

    assert site.submit_declaration(declaration).refusal.reason == "schema_mismatch"
