"""Runs Flower's gRPC API with TLS. It is several times faster than the Message API."""

from harness import is_port_open
from peer_environment import SOURCE_DIRECTORY, activate_peer

from blockfed.testing.ports import HOST

CERTIFICATE_REQUEST = "openssl req -x509 -newkey rsa:2048 -nodes -days 2"
CERTIFICATE_OPTIONS = (
    "-subj /CN=benchmark -keyout ca.key -out ca.crt -addext keyUsage=critical,keyCertSign",
    f"-subj /CN={HOST} -keyout server.key -out server.crt -CA ca.crt -CAkey ca.key "
    f"-addext subjectAltName=IP:{HOST} -addext basicConstraints=critical,CA:FALSE",
)


def run_flower(run):
    activate_peer(run, "flower", "thp:always,background_thread:true,dirty_decay_ms:1000")
    run.environment.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1")
    for options in CERTIFICATE_OPTIONS:
        run.run_command("openssl", f"{CERTIFICATE_REQUEST} {options}".split())
    port = run.ports.reserve_port()
    command = ["python", SOURCE_DIRECTORY / "flower_app.py", f"{HOST}:{port}"]
    run.start_process("server", command, is_server=True)
    run.wait_until(lambda: is_port_open(port), "the server port")
    for site_index in range(run.settings.site_count):
        run.start_process(f"site-{site_index}", [*command, site_index])
    return run.measure_rounds()
