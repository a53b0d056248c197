from types import SimpleNamespace

from tests.control.harness import write_federation_files
from tests.operations.harness import run_command


def test_gateway_forwards_only_to_the_worker_ports_that_the_operator_states(tmp_path):
    operator = SimpleNamespace(directory=tmp_path)
    run_command(operator, "init", *write_federation_files(tmp_path))
    config_path = tmp_path / "federation" / "haproxy.cfg"

    output = run_command(operator, "gateway", "127.0.0.1:8443", expected_status=2)
    assert "pass --worker-port-count" in output
    assert not config_path.exists()

    run_command(operator, "gateway", "127.0.0.1:8443", "--worker-port-count=4")
    assert "dst_port 7500:7503" in config_path.read_text()
