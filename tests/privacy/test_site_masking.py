"""What a site stores and sends under secure aggregation, on a real cluster and mask service."""

import contextlib
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from safetensors.numpy import load_file, save_file
from torch import nn

from blockfed import Client, ConfigurationError, PolicyError, UpdateRefusedError
from blockfed.model.codec import Encoding
from blockfed.operator.masks import MaskAdministrator
from blockfed.protocol.sites import SUBMIT_UPDATE, UploadPlan
from blockfed.site.privacy.masking import fetch_masking_parameters
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation
from blockfed.transport.leader import LeaderClient
from tests.support import run_blockfed, wait_until, write_init_inputs

CONFIG = """
name = "masking"
cluster = { chunk_bytes = 512, batch_delay_seconds = 0.02 }
secure_aggregation = { enabled = true, local_weight_limit = 64 }
blocks = [{ name = "trunk", tensors = ["0.*", "1.*"] }, { name = "head", tensors = ["2.*"] }]
"""
TIMEOUT_SECONDS = 60


def build_model():
    return nn.Sequential(nn.Linear(8, 32), nn.BatchNorm1d(32), nn.Linear(32, 2))


def copy_tensors(model):
    return {k: v.numpy().copy() for k, v in model.state_dict().items() if v.is_floating_point()}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    torch.manual_seed(0)
    directory = tmp_path_factory.mktemp("masking")
    tensors = {name: tensor.numpy() for name, tensor in build_model().state_dict().items()}
    paths = write_init_inputs(directory, CONFIG, tensors)
    with LocalCluster(*paths, directory, replica_count=1, worker_count=1) as cluster:
        yield cluster


@pytest.fixture
def sites(cluster):
    cluster.close_round()
    return [cluster.enroll_site(uuid.uuid4().hex) for _ in range(3)]


@pytest.fixture
def frames(monkeypatch):
    """Every chunk that a client of this process sends."""
    sent_frames, build_frame = [], UploadPlan.build_frame

    def record_frame(plan, chunk_index, payload):
        assert payload.encoding is Encoding.MASKED
        sent_frames.append((plan.grant.declaration.envelope, chunk_index, bytes(payload.content)))
        return build_frame(plan, chunk_index, payload)

    monkeypatch.setattr(UploadPlan, "build_frame", record_frame)
    return sent_frames


@pytest.fixture
def requests(monkeypatch):
    sent_requests, call = [], LeaderClient.call

    def record_request(leader, endpoint, request, *arguments, **options):
        if endpoint is SUBMIT_UPDATE:
            sent_requests.append(request)
        return call(leader, endpoint, request, *arguments, **options)

    monkeypatch.setattr(LeaderClient, "call", record_request)
    return sent_requests


@contextlib.contextmanager
def open_client(site):
    """The client ends as in a crash."""
    client = Client(site)
    try:
        yield client
    finally:
        client.close(persist=False)


def fetch_version(site):
    with open_client(site) as client:
        return client.fetch_version(timeout=TIMEOUT_SECONDS)


def add_delta(tensors, delta):
    return {k: v + np.float32(delta) for k, v in tensors.items() if v.dtype.kind == "f"}


def submit_update(site, base, tensors, count=10, **options):
    with open_client(site) as client:
        counts = {"trunk": count, "head": count}
        return client.submit_update(base, tensors, counts, timeout=TIMEOUT_SECONDS, **options)


def submit_delta(site, base, delta, count=10, **options):
    return submit_update(site, base, add_delta(base.tensors, delta), count, **options)


def assert_next_version(cluster, site, expected):
    cluster.close_round()
    actual = fetch_version(site).tensors
    for name, values in expected.items():
        np.testing.assert_allclose(actual[name], values, atol=1e-3 if "running" in name else 2e-6)


def add_policy_line(site, line):
    path = site / "policy.toml"
    path.write_text(f"{line}\n{path.read_text()}")


def change_parameters(monkeypatch, **changes):
    async def fetch_changed_parameters(*arguments):
        return (await fetch_masking_parameters(*arguments)).replace(**changes)

    monkeypatch.setattr("blockfed.site.site.fetch_masking_parameters", fetch_changed_parameters)


def list_outbox(site):
    return sorted((site / "outbox").glob("[!.]*.*"))


def test_site_applies_its_multiplier_weight_limit_and_staleness(cluster, sites, caplog):
    old_base = fetch_version(sites[0])
    cluster.close_round()
    cluster.operator.update_site(sites[1].name, weight_multiplier=2.5)
    add_policy_line(sites[1], "max_weight_factor = 2.5")
    base = fetch_version(sites[1])

    submit_delta(sites[0], old_base, 0.5, count=40)
    submit_delta(sites[1], base, 0.25, count=10)
    assert "weight_limit" not in caplog.text
    submit_delta(sites[2], base, -0.125, count=100)

    assert "weight_limit" in caplog.text
    mean = np.average([0.5, 0.25, -0.125], weights=[40 / 2**0.5, 25, 64])
    assert_next_version(cluster, sites[0], add_delta(base.tensors, mean))


def test_masks_never_repeat(cluster, sites, frames):
    update_ids = set()
    for _ in range(2):
        base = fetch_version(sites[0])
        update_ids |= {submit_delta(site, base, 0).update_id for site in sites}
        cluster.close_round()

    contents = {(envelope.digest, index): content for envelope, index, content in frames}
    words = np.frombuffer(b"".join(contents.values()), np.uint64)
    assert (
        len(np.unique(words))
        == len(words)
        == 6 * sum(values.size for values in add_delta(base.tensors, 0).values())  # all wide
    )
    assert len(update_ids) == 6  # equal content at two sites is not recognizable


def test_retries_and_a_restarted_process_send_the_first_mask(cluster, sites, frames, requests):
    base, site = fetch_version(sites[0]), sites[0]
    with ThreadPoolExecutor() as executor:
        submissions = list(executor.map(lambda _: submit_delta(site, base, 0.25), range(3)))
    chunks_path, _ = list_outbox(site)
    stored_content, frame_count = chunks_path.read_bytes(), len(frames)

    cluster.workers[0].kill()  # the only copy of the sum is lost
    cluster.workers[0].start()
    wait_until(lambda: not cluster.operator.get_status().update_counts.get("accepted"), 120)
    submissions.append(submit_delta(site, base, 0.25))

    assert len(frames) > frame_count
    assert all(content in stored_content for *_, content in frames)
    assert np.float32([0.25, 0.25]).tobytes() not in stored_content
    assert len({request.declaration.encode() for request in requests}) == 1
    for other in sites[1:]:
        submit_delta(other, base, 0.0625)
    assert_next_version(cluster, site, add_delta(base.tensors, 0.125))
    submissions.append(submit_delta(site, base, 0.25))  # it is committed, and no duplicate
    assert len({submission.update_id for submission in submissions}) == 1


def test_declaration_has_rounded_norms_of_what_is_sent(sites, requests):
    submit_delta(sites[0], fetch_version(sites[0]), 0.25, buffer_only_blocks=["trunk"])

    assert requests[0].declaration.norms == {"head": 2.0}  # 0.25 * sqrt(66) is 2.03
    assert list(requests[0].declaration.buffer_norms) == ["trunk"]


@pytest.mark.parametrize(
    ("name", "delta", "count", "message"),
    [
        ("2.bias", 1.5, 10, r"value_out_of_range.*'2.bias' exceeds secure_aggregation.max_delta=1"),
        ("1.running_mean", 2000, 10, "value_out_of_range.*max_buffer_value=1024"),
        ("1.running_var", -700, 10, "value_out_of_range.*'1.running_var' has value -69"),
        ("0.weight", np.nan, 10, "non_finite_value.*'0.weight'"),
        ("0.weight", 0.5, 0, "invalid_example_count"),
    ],
)
def test_site_refuses_its_own_invalid_update(sites, frames, requests, name, delta, count, message):
    base = fetch_version(sites[0])

    with pytest.raises(UpdateRefusedError, match=message):
        submit_update(sites[0], base, base.tensors | {name: base.tensors[name] + delta}, count)

    assert frames == list_outbox(sites[0]) == []
    assert not any(r.declaration.buffer_norms or "-69" in r.fault.detail for r in requests)


@pytest.mark.parametrize(
    ("policy", "message"),
    [
        ("min_contributors = 3", "has no mask_service_key"),
        (f'mask_service_key = "{"1" * 64}"', "the servers name"),
    ],
)
def test_site_without_the_service_key_sends_nothing(sites, requests, policy, message):
    (sites[0] / "policy.toml").write_text(policy)

    with pytest.raises(PolicyError, match=message):
        submit_delta(sites[0], fetch_version(sites[0]), 0.25)

    assert requests == list_outbox(sites[0]) == []


@pytest.mark.parametrize(
    "changes",
    [
        {"weight_multiplier": 1e-9},
        {"weight_multiplier": 1.1},
        {"weight_limit": 2.7},
        {"weight_capacity": 2},
    ],
)
def test_default_policy_bounds_the_weight(sites, requests, monkeypatch, changes):
    change_parameters(monkeypatch, **changes)

    with pytest.raises(PolicyError, match=r"10 examples; nothing was sent.*set max_weight_factor"):
        submit_delta(sites[0], fetch_version(sites[0]), 0.25)

    assert requests == list_outbox(sites[0]) == []


@pytest.mark.parametrize(
    ("policy_line", "changes", "count", "expected_weight"),
    [
        ("", {"latest_number": 10**6}, 10, 10 / 13**0.5),
        ("", {"latest_number": 10**6, "weight_multiplier": 0.5}, 10, 10 / 13**0.5),
        ("", {}, 300, 64),
        ("max_weight_factor = 10", {"weight_multiplier": 0.1}, 10, 1),
    ],
)
def test_policy_allows_staleness_its_limit_and_its_factor(
    sites, requests, monkeypatch, policy_line, changes, count, expected_weight
):
    add_policy_line(sites[0], policy_line)
    change_parameters(monkeypatch, **changes)

    submit_delta(sites[0], fetch_version(sites[0]), 0.25, count)

    assert requests[0].declaration.envelope.sections[0].weight == pytest.approx(expected_weight)


def test_envelope_has_the_schema_digest(cluster, sites, requests):
    submit_delta(sites[0], base := fetch_version(sites[0]), 0.25)

    expected = cluster.operator.get_record(base.number).header.schema_digest
    assert requests[0].declaration.envelope.header.schema_digest == expected


def test_deleted_policy_does_not_unpin_the_key(sites, requests):
    (sites[0] / "policy.toml").unlink()

    with pytest.raises(ConfigurationError, match="the file is missing"):
        submit_delta(sites[0], fetch_version(sites[0]), 0.25)

    assert requests == []


def test_unregistered_site_sends_nothing(cluster, sites, requests):
    with MaskAdministrator(cluster.mask_service_directory) as administrator:
        administrator.remove_site(sites[0].name)

    with pytest.raises(ConfigurationError, match="has not registered"):
        submit_delta(sites[0], fetch_version(sites[0]), 0.25)

    assert requests == []


def test_pinned_key_stops_new_and_stored_plaintext(tmp_path, requests):
    config = CONFIG.replace("enabled = true", "enabled = false")
    paths = write_init_inputs(tmp_path, config, copy_tensors(build_model()))
    with LocalCluster(*paths, tmp_path, replica_count=1, worker_count=1) as cluster:
        base = fetch_version(site := cluster.enroll_site("site"))
        submit_delta(site, base, 0.25)
        (site / "policy.toml").write_text(f'mask_service_key = "{"1" * 64}"')
        requests.clear()

        with Client(site):
            wait_until(lambda: not list_outbox(site))
        with pytest.raises(PolicyError, match="do not offer secure aggregation"):
            submit_delta(site, base, 0.25)

    assert requests == []


def test_minimum_of_contributors_in_one_policy_holds_the_blocks(cluster, sites, requests):
    base, path = fetch_version(sites[0]), sites[0] / "policy.toml"
    policy = path.read_text()
    path.write_text(f"min_contributors = 4\n{policy}")
    for site in sites:
        submit_delta(site, base, 0.25)

    path.write_text(f"min_contributors = 5\n{policy}")
    requests.clear()
    with Client(sites[0]):  # the stored envelope is now too permissive for a resend
        wait_until(lambda: not list_outbox(sites[0]))

    assert requests == []
    assert_next_version(cluster, sites[0], base.tensors)


def test_both_pytorch_loops_and_the_file_commands_share_one_sum(cluster, sites, tmp_path):
    trained = []

    def train_model(model):
        model(torch.randn(10, 8)).square().mean().backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        trained.append(copy_tensors(model))

    def run_rounds(model):
        for training_round in join_federation(model, sites[0], timeout=TIMEOUT_SECONDS):
            train_model(model)
            training_round.submit({"trunk": 10, "head": 10})
            break

    torch.manual_seed(1)
    run_rounds(build_model())
    model = build_model()
    with join_continuously(model, sites[1], {"trunk": 10, "head": 10}) as site:
        train_model(model)
        site.finish_step()
    base_path, path = tmp_path / "base.safetensors", tmp_path / "trained.safetensors"
    run_blockfed("fetch", sites[2], "--output", base_path, check=True)
    trained.append(add_delta(load_file(base_path), 0.01))
    save_file(load_file(base_path) | trained[-1], path)
    arguments = "submit", sites[2], path, "--base", base_path, "--timeout", TIMEOUT_SECONDS
    with ThreadPoolExecutor() as executor:
        command = executor.submit(run_blockfed, *arguments, "--count=trunk=10", "--count=head=10")
        wait_until(lambda: cluster.operator.get_status().update_counts.get("accepted") == 3, 60)
        mean = {name: np.mean([tensors[name] for tensors in trained], 0) for name in trained[0]}
        assert_next_version(cluster, sites[0], mean)

    assert "counted the update in" in command.result().stdout
