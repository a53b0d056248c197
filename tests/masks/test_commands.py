"""The set-up of secure aggregation from the command line, by each of the three parties."""

import json
import re
import shlex
import shutil
from contextlib import ExitStack
from functools import partial

import numpy as np
import pytest

from blockfed import Client
from blockfed.errors import ConfigurationError
from blockfed.operator.operator import Operator
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import CertificateAuthority
from blockfed.server.cluster.process import NodeProcess
from blockfed.site.privacy.egress_log import read_log
from blockfed.site.privacy.mask_setup import set_up_masking
from blockfed.site.privacy.policy import PolicyError, read_policy
from blockfed.testing.ports import HOST, PortReservations
from tests.masks.harness import CONFIG, TIMEOUT, write_inputs
from tests.support import run_blockfed, wait_until

TIMEOUT_OPTION = f"--timeout={TIMEOUT}"


def run_command(directory, *arguments):
    result = run_blockfed(*arguments, cwd=directory, timeout=2 * TIMEOUT)
    assert result.returncode == 0, result.stderr
    return result.stdout


@pytest.fixture
def ports():
    yield (reservations := PortReservations())
    reservations.close()


@pytest.fixture
def start_process():
    def start_command(*arguments):
        process = NodeProcess(list(map(str, arguments)))
        stack.callback(process.kill)
        process.start()
        return process

    with ExitStack() as stack:
        yield start_command


def test_three_parties_set_up_the_service_and_replace_its_key(tmp_path, ports, start_process):
    run = partial(run_command, tmp_path)
    options = ["--replica", "--worker", *["--mask-node"] * 3]
    options = [f"{option}={HOST}:{ports.reserve_ports(4)}" for option in options]
    run("init", *write_inputs(tmp_path), *options)
    assert not list((tmp_path / "federation").rglob("mask-key.pem"))
    start_process("cluster", "up", "-d", tmp_path / "federation", "--workers=1")

    shutil.move(tmp_path / "federation/mask-credentials", tmp_path / "received")

    def start_service(site_names):
        service_key = json.loads(run("masks", "init", "received", "--json"))["service_key"]
        directories = (tmp_path / "mask-service/nodes").iterdir()
        nodes = [start_process("masks", "node", path, "--threads=1") for path in directories]
        assert run("masks", "key").strip() == service_key
        for name in site_names:
            output = run("site", "mask-setup", name, service_key.upper(), "--replace")
            run("masks", "add-site", *output.split()[-2:], "--weight-limit=100", TIMEOUT_OPTION)
        return nodes

    def commit_round(expected_value):
        for name, delta in zip("abc", (0.1, 0.2, 0.6), strict=True):
            with Client(tmp_path / name) as client:
                base = client.fetch_version(timeout=TIMEOUT)
                tensors = {"weight": base.tensors["weight"] + delta}
                client.submit_update(base, tensors, {"trunk": 100}, timeout=TIMEOUT)
        operator.close_round(TIMEOUT)
        with Client(tmp_path / "a") as client:
            values = client.fetch_version(timeout=TIMEOUT).tensors["weight"]
            np.testing.assert_allclose(values, expected_value, rtol=1e-5)

    with Operator(tmp_path / "federation") as operator:
        operator.enroll_sites(dict.fromkeys("abc", ()), tmp_path, timeout=TIMEOUT)
        nodes = start_service("a")
        assert "has no mask_service_key" in run_blockfed("site", "check", tmp_path / "b").stdout
        run("masks", "add-local-sites", "b", "c", TIMEOUT_OPTION)
        assert "weight limit is 4096" in run_blockfed("site", "check", tmp_path / "b").stdout
        commit_round(0.3)
        for node in nodes:
            node.kill()
        shutil.move(tmp_path / "mask-service", tmp_path / "lost")
        start_service("abc")
        commit_round(0.6)

    run("masks", "remove-site", "c", TIMEOUT_OPTION)
    sites = json.loads(run("masks", "list-sites", "--json", TIMEOUT_OPTION))
    assert {site["name"]: site["weight_limit"] for site in sites} == {"a": 100, "b": 100}

    def list_sealed_rounds():
        statuses = json.loads(run_blockfed("masks", "status", "--json", cwd=tmp_path).stdout)
        return [status["sealed_round"] for status in statuses.values()]

    wait_until(lambda: list_sealed_rounds() == [2, 2, 2], TIMEOUT)


def test_invited_site_of_a_trial_needs_only_the_command_in_its_error(
    tmp_path, ports, start_process
):
    run, port = partial(run_command, tmp_path), ports.reserve_ports(34)
    options = f"--replica={HOST}:{port}", f"--worker={HOST}:{port + 5}"
    assert "for trials" in run("init", *write_inputs(tmp_path), *options)

    start_process("cluster", "up", "-d", tmp_path / "federation", "--workers=1")

    sites = run("masks", "list-sites", "-d", "federation/mask-service", "--json", TIMEOUT_OPTION)
    assert json.loads(sites) == []
    run("site", "invite", "a", TIMEOUT_OPTION)
    run("site", "join", "tokens/a.token", "site a", TIMEOUT_OPTION)

    with Client(tmp_path / "site a") as client:
        base = client.fetch_version(timeout=TIMEOUT)
        tensors = {"weight": base.tensors["weight"] + 0.1}
        with pytest.raises(PolicyError) as error:
            client.submit_update(base, tensors, {"trunk": 50_000}, timeout=TIMEOUT)
        command = re.search(r"`blockfed (masks .*?)`", str(error.value))[1]
        run(*shlex.split(command), TIMEOUT_OPTION)
        client.submit_update(base, tensors, {"trunk": 50_000}, timeout=TIMEOUT)

    [line] = read_log(tmp_path / "site a")
    assert line.record.declaration.envelope.sections[0].weight == 4096


@pytest.mark.parametrize(
    ("config", "options", "message"),
    [
        (CONFIG, ["--replica=replica.example"], "needs the option --mask-node"),
        (CONFIG, ["--mask-node=mask.example"], "must be odd and at least 3"),
        (CONFIG, ["--mask-node=mask.example", "--mask-node=mask.example:7433"], "both need port"),
        (CONFIG.replace("true", "false"), ["--mask-node=mask.example"], "need secure_aggregation"),
    ],
    ids=["remote", "single", "ports", "disabled"],
)
def test_init_refuses_an_unsafe_topology(tmp_path, config, options, message):
    result = run_blockfed("init", *write_inputs(tmp_path, config), *options, cwd=tmp_path)

    assert message in result.stderr
    assert not (tmp_path / "federation").exists()


def test_a_pinned_key_is_replaced_only_on_request(tmp_path):
    authority = CertificateAuthority.create(tmp_path / "authority", "test")
    authority.issue_credentials(Peer(Role.SITE, "a", "0"), tmp_path)
    (tmp_path / "policy.toml").write_text("min_contributors = 5\n")
    first_key, second_key = "1" * 64, "2" * 64
    registration = set_up_masking(tmp_path, first_key)

    with pytest.raises(ConfigurationError, match="--replace"):
        set_up_masking(tmp_path, second_key)
    assert read_policy(tmp_path).mask_service_key == first_key
    assert set_up_masking(tmp_path, second_key, may_replace=True) == registration

    policy = read_policy(tmp_path)
    assert (policy.mask_service_key, policy.min_contributors) == (second_key, 5)
