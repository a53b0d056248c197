"""What a peer does with the replies of a later release, and with release 0.1.0."""

import json
import subprocess
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest

from blockfed import RefusalReason, RequestError
from blockfed.protocol.errors import ErrorCode
from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.protocol.sites import UpdateState, UpdateStatus
from blockfed.protocol.versioning import PROTOCOL_VERSION, RELEASE
from blockfed.transport.http.framing import decode_error, decode_message
from blockfed.transport.http.versioning import check_caller_version, check_server_version
from tests.support import build_command

SITE = Peer(Role.SITE, "st-anne", "credential")


def test_version_option_prints_the_package_version():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    output = subprocess.check_output(build_command("--version"), text=True)
    assert output == f"blockfed {project['version']} (protocol version {PROTOCOL_VERSION})\n"


@pytest.mark.parametrize(
    "message",
    [
        {"state": "waiting", "added": 1},
        {"state": "waiting", "refusal": {"reason": "norm_outlier", "detail": "", "added": 1}},
        {"state": "added"},
        {"state": "waiting", "refusal": {"reason": "added", "detail": ""}},
    ],
)
def test_unknown_field_or_code_is_an_error_only_in_a_request(message):
    content = json.dumps(message).encode()
    assert decode_message(UpdateStatus, content, is_reply=True).state is UpdateState.WAITING
    with pytest.raises(RequestError, match="added"):
        decode_message(UpdateStatus, content)


def test_unknown_refusal_reason_is_final_and_named():
    content = b'{"state":"refused","refusal":{"reason":"added","detail":"cause"}}'
    refusal = decode_message(UpdateStatus, content, is_reply=True).refusal
    assert (refusal.reason, refusal.detail) == (RefusalReason.UNRECOGNIZED, "added: cause")


def test_unknown_error_code_is_retried_and_named():
    error = decode_error(b'{"code":"added","detail":"cause","retry_seconds":1}')
    assert (error.code, error.detail) == (ErrorCode.UNAVAILABLE, "added: cause")
    assert not error.is_permanent


def test_later_caller_is_accepted_and_keeps_its_rate_limit():
    peer = check_caller_version(SITE, "protocol=7&release=3.1.0rc1&added=1")
    assert (peer.release, peer.protocol_version) == ("3.1.0rc1", 7)
    assert {peer} == {SITE}


@pytest.mark.parametrize(("version", "release"), [(1, "0.2.0"), (2, "0.3.0"), (4, "0.4.0")])
def test_caller_before_the_previous_release_is_refused(version, release):
    with pytest.raises(
        RequestError, match=f"{release} .* upgrade it to blockfed {RELEASE}"
    ) as raised:
        check_caller_version(
            Peer(Role.SITE, "old", "credential"), f"protocol={version}&release={release}"
        )
    assert raised.value.is_permanent


def test_peers_without_a_version_get_a_permanent_error_that_names_the_upgrade(caplog):
    address = Address(node="replica-0", host="localhost", port=1)
    with pytest.raises(RequestError, match=r"server replica-0 .* 0\.1\.0 .* upgrade it") as raised:
        check_server_version(address, SimpleNamespace(headers={}))
    assert raised.value.is_permanent
    for _ in range(2):
        with pytest.raises(RequestError, match=r"site st-anne .* 0\.1\.0 .* upgrade it"):
            check_caller_version(SITE, "")
    assert caplog.text.count("site st-anne runs blockfed 0.1.0") == 1
