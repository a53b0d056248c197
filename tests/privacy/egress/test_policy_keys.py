"""Each documented value of each policy key, with a new update and with a stored one."""

import re
import tomllib
from typing import get_args

import pytest

from blockfed import Client, ConfigurationError, PolicyError
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.sites import SUBMIT_UPDATE
from blockfed.site.privacy.policy import (
    DEFAULT_POLICY,
    SitePolicy,
    TelemetryName,
    TooFewExamplesError,
)
from tests.privacy.egress.support import TIMEOUT, submit_update
from tests.support import intercept_calls

EXAMPLE_LINES = dict(re.findall(r"(?m)^# (\w+) = (.*)$", DEFAULT_POLICY.split("# [diff")[0]))
# The examples of these keys forbid the update. Each value is an error type and its message.
EXPECTED_ERRORS = {
    "allowed_regions": (ConfigurationError, "allowed_regions"),
    "token_modalities": (TooFewExamplesError, "threshold is 0, and this site's minimum is 8,192"),
}
TELEMETRY_LISTS = [[], *([name] for name in get_args(TelemetryName))]


def submit_and_commit(cluster, site):
    with Client(site) as client:
        submission = submit_update(client, {"head": 40}, metrics={"loss": 0.5})
        cluster.close_round()
        return submission.wait(TIMEOUT).counted_blocks


def test_default_policy_has_an_example_of_each_key():
    """test_masked_egress.py and test_dp_cluster.py cover the other two."""
    keys = {*EXAMPLE_LINES, *tomllib.loads(DEFAULT_POLICY)}

    assert SitePolicy.model_fields.keys() - keys == {"mask_service_key", "differential_privacy"}


@pytest.mark.parametrize("key", EXAMPLE_LINES)
def test_example_of_the_default_policy(cluster, site, key):
    (site / "policy.toml").write_text(DEFAULT_POLICY.replace(f"# {key} = ", f"{key} = "))

    if key in EXPECTED_ERRORS:
        error_type, message = EXPECTED_ERRORS[key]
        with pytest.raises(error_type, match=message):
            submit_and_commit(cluster, site)
    else:
        assert submit_and_commit(cluster, site) == ["head"]


@pytest.mark.parametrize("names", TELEMETRY_LISTS, ids=str)
def test_update_counts_with_each_telemetry_name(cluster, site, names):
    (site / "policy.toml").write_text(f"allowed_telemetry = {names}")

    assert submit_and_commit(cluster, site) == ["head"]


def test_retried_completion_omits_telemetry_that_is_no_longer_allowed(site, monkeypatch):
    link_rates = []

    async def fail_first_completion(network, endpoint, request, send):
        is_own = network.credentials.directory == site
        if is_own and endpoint is SUBMIT_UPDATE and request.completion:
            link_rates.append(request.telemetry and request.telemetry.link_rate)
            if len(link_rates) == 1:
                (site / "policy.toml").write_text("allowed_telemetry = []")
                raise RequestError(ErrorCode.UNAVAILABLE, "injected")
        return await send()

    intercept_calls(monkeypatch, fail_first_completion)
    with Client(site) as client:
        submit_update(client, {"head": 40})

    assert [rate is not None for rate in link_rates[:2]] == [True, False]


@pytest.mark.parametrize(
    ("first_policy", "second_policy", "cause"),
    [
        ("fixed_upload_size = true", "fixed_upload_size = true", None),
        ("fixed_upload_size = false", "fixed_upload_size = true", "size of the update"),
        ("fixed_upload_size = false", 'allowed_blocks = ["encoder"]', "blocks 'head'"),
        ("fixed_upload_size = false", "allowed_metrics = []", "metrics 'loss'"),
        ("fixed_upload_size = false", "min_example_count = 41", "minimum is 41"),
        ("fixed_upload_size = false", "round_counts_to = 7", "multiple of 7"),
        ("fixed_upload_size = false", f'mask_service_key = "{"a" * 64}"', "not masked"),
    ],
)
def test_stored_update_is_sent_only_under_the_current_policy(
    cluster, site, capture, caplog, first_policy, second_policy, cause
):
    (site / "policy.toml").write_text(first_policy)
    client = Client(site)
    base = client.fetch_version(timeout=TIMEOUT)
    base.tensors["1.weight"][0, 0] += 0.01
    client.submit_update(base, base.tensors, {"head": 40}, metrics={"loss": 0.5}, timeout=TIMEOUT)
    client.close(persist=False)
    capture.declarations.clear()

    (site / "policy.toml").write_text(second_policy)
    with Client(site) as client:
        for submission in client.pending_submissions:
            try:
                submission.wait_until_accepted(TIMEOUT)
            except PolicyError:
                assert cause

    assert bool(capture.declarations) == any(site.glob("outbox/*.json")) == (cause is None)
    assert (cause or "") in caplog.text
