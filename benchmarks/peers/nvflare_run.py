"""Runs NVIDIA FLARE as a provisioned deployment with mutual TLS."""

import json

from harness import is_port_open
from peer_environment import SOURCE_DIRECTORY, activate_peer

from blockfed.testing.ports import HOST

ADMIN_NAME = "admin@example.org"
SERVER_NAME = "localhost"  # the server binds to loopback only if its name is a loopback name
STREAM_CHUNK_BYTES = 4 << 20


def run_nvflare(run):
    activate_peer(run, "nvflare", "thp:always")
    site_names = [f"site-{index}" for index in range(run.settings.site_count)]
    server_port = run.ports.reserve_port()
    kits = provision_project(run, server_port, site_names)
    configure_storage(run, kits / SERVER_NAME / "local")

    def start_participant(name):
        internal = {"scheme": "tcp", "resources": {"host": HOST, "port": run.ports.reserve_port()}}
        transport = {"internal": internal, "streaming_chunk_size": STREAM_CHUNK_BYTES}
        (kits / name / "local" / "comm_config.json").write_text(json.dumps(transport))
        command = ["bash", kits / name / "startup" / "sub_start.sh", "--once"]
        run.start_process(name, command, is_server=name == SERVER_NAME)

    start_participant(SERVER_NAME)
    run.wait_until(lambda: is_port_open(server_port), "the server port")
    for name in site_names:
        start_participant(name)
    run.wait_until(
        lambda: all("Successfully registered" in run.read_log(name) for name in site_names),
        "site registration",
    )
    run.run_command("submit", ["python", SOURCE_DIRECTORY / "nvflare_job.py", kits / ADMIN_NAME])
    return run.measure_rounds()


def provision_project(run, server_port, site_names):
    """Return the directory that contains the startup kits."""
    participants = [
        {"name": SERVER_NAME, "type": "server", "fed_learn_port": server_port},
        {"name": ADMIN_NAME, "type": "admin", "role": "project_admin"},
        *({"name": name, "type": "client"} for name in site_names),
    ]
    project = {
        "api_version": 3,
        "name": "benchmark",
        "description": "FedAvg transfer benchmark",
        "participants": [{**participant, "org": "benchmark"} for participant in participants],
        "builders": [
            {"path": "nvflare.lighter.impl.workspace.WorkspaceBuilder"},
            {
                "path": "nvflare.lighter.impl.static_file.StaticFileBuilder",
                "args": {"config_folder": "config", "scheme": "tcp"},
            },
            {"path": "nvflare.lighter.impl.cert.CertBuilder"},
            {"path": "nvflare.lighter.impl.signature.SignatureBuilder"},
        ],
    }
    (run.directory / "project.yml").write_text(json.dumps(project))
    run.run_command("provision", ["nvflare", "provision", "-p", "project.yml", "-w", "kits"])
    return run.directory / "kits" / "benchmark" / "prod_00"


def configure_storage(run, local_directory):
    """Move the server's job and snapshot storage into the run's directory."""
    resources = json.loads((local_directory / "resources.json.default").read_text())
    storage = resources["snapshot_persistor"]["args"]["storage"]
    storage["args"]["root_dir"] = str(run.directory / "snapshots")
    for component in resources["components"]:
        if component["id"] == "job_manager":
            component["args"]["uri_root"] = str(run.directory / "jobs")
    (local_directory / "resources.json").write_text(json.dumps(resources))
