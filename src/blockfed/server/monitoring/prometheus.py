"""Writes what Prometheus needs to scrape a cluster over mutual TLS."""

import json
from collections import defaultdict
from collections.abc import Mapping, Sequence
from importlib.resources import files
from pathlib import Path
from typing import Any

from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.security.authority import CertificateAuthority, generate_credential_id
from blockfed.server.metadata.process import format_url
from blockfed.storage.files import create_directory, write_file_durably
from blockfed.transport.tls import CA_FILE_NAME, CREDENTIAL_FILE_NAME, get_server_name

CONFIG_FILE_NAME = "prometheus.yml"
RULES_FILE_NAME = "alerts.yml"


def write_prometheus_files(
    directory: Path,
    authority: CertificateAuthority,
    federation_name: str,
    addresses: Mapping[Role, Sequence[Address]],
) -> None:
    """Write a configuration, the alert rules, and a new certificate that can only read metrics."""
    peer = Peer(Role.MONITOR, "prometheus", generate_credential_id())
    authority.issue_credentials(peer, create_directory(directory))
    groups: dict[tuple[Role, str], list[Address]] = defaultdict(list)
    for role, role_addresses in addresses.items():
        for address in role_addresses:
            groups[role, address.node].append(address)
    config = {
        "global": {"scrape_interval": "15s", "evaluation_interval": "15s"},
        "rule_files": [RULES_FILE_NAME],
        "scrape_configs": [
            _build_job(federation_name, role, group) for (role, _), group in groups.items()
        ],
    }
    rules = (files("blockfed.server.monitoring") / RULES_FILE_NAME).read_bytes()
    write_file_durably(directory / RULES_FILE_NAME, rules)
    content = json.dumps(config, indent=2, ensure_ascii=False)  # JSON is YAML
    write_file_durably(directory / CONFIG_FILE_NAME, f"{content}\n".encode())


def _build_job(federation_name: str, role: Role, addresses: Sequence[Address]) -> dict[str, Any]:
    """Return one node's job: Prometheus verifies one server name for each job."""
    node = addresses[0].node
    targets = [format_url(a.host, a.port).removeprefix("https://") for a in addresses]
    labels = {"federation": federation_name, "role": role, "node": node}
    return {
        "job_name": f"blockfed-{node}",
        "scheme": "https",
        "tls_config": {
            "ca_file": CA_FILE_NAME,
            "cert_file": CREDENTIAL_FILE_NAME,
            "key_file": CREDENTIAL_FILE_NAME,
            "server_name": get_server_name(addresses[0]),
        },
        "static_configs": [{"targets": sorted(targets), "labels": labels}],
    }
