"""`init`, `node add-worker`, `node reissue` and `gateway`, which need no running cluster."""

from types import SimpleNamespace

import pytest

from blockfed.client.revocations import record_revocations
from blockfed.transport.tls import Credentials
from tests.control.harness import write_federation_files
from tests.operations.harness import run_command
from tests.support import run_blockfed


@pytest.fixture
def operator(tmp_path):
    operator = SimpleNamespace(directory=tmp_path)
    replicas = [f"--replica=127.0.0.1:{port}" for port in (7400, 7410, 7420)]
    run_command(operator, "init", *write_federation_files(tmp_path), *replicas)
    return operator


def test_init_fills_a_linked_directory(tmp_path):
    (target := tmp_path / "disk").mkdir()
    (link := tmp_path / "federation").symlink_to(target)

    run_blockfed("init", *write_federation_files(tmp_path), "--directory", link, check=True)

    assert link.is_symlink()
    assert (target / "federation.json").is_file()


@pytest.mark.parametrize(
    ("arguments", "port"),
    [
        (["add-worker", "127.0.0.1:7412"], 7412),
        (["reissue", "worker-0", "--host=127.0.0.1:7401"], 7401),
        (["reissue", "replica-0", "--host=127.0.0.1:7409"], 7410),
        (["reissue", "replica-0", "--host=127.0.0.1:7498"], 7500),
    ],
)
def test_port_of_an_etcd_member_is_not_given_twice(operator, arguments, port):
    output = run_command(operator, "node", *arguments, expected_status=2)

    assert f"already has port {port}" in output


def test_gateway_has_no_route_to_a_revoked_worker(operator):
    directory = operator.directory / "federation"
    run_command(operator, "node", "add-worker", "127.0.0.1:7403")
    record_revocations(directory, [Credentials(directory / "nodes/worker-0").peer.credential_id])

    run_command(operator, "gateway", "127.0.0.1:8443", "--worker-port-count=1")

    config_text = (directory / "haproxy.cfg").read_text()
    assert ("worker-0" in config_text, "worker-1" in config_text) == (False, True)
    output = run_command(operator, "node", "add-worker", "127.0.0.1:7500", expected_status=2)
    assert "blockfed node reissue worker-0" in output
