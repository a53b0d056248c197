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
    further_studies: Mapping[str, Mapping[Role, Sequence[Address]]] | None = None,
) -> None:
    """Write a configuration, the alert rules, and a new certificate that can only read metrics."""
    peer = Peer(Role.MONITOR, "prometheus", generate_credential_id())
    authority.issue_credentials(peer, create_directory(directory))
    groups: dict[tuple[str, Role, str], list[Address]] = defaultdict(list)
    for study, study_addresses in {"": addresses, **(further_studies or {})}.items():
        for role, role_addresses in study_addresses.items():
            for address in role_addresses:
                groups[study, role, address.node].append(address)
    config = {
        "global": {"scrape_interval": "15s", "evaluation_interval": "15s"},
        "rule_files": [RULES_FILE_NAME],
        "scrape_configs": [
            _build_job(federation_name, study, role, group)
            for (study, role, _), group in groups.items()
        ],
    }
    rules = (files("blockfed.server.monitoring") / RULES_FILE_NAME).read_bytes()
    write_file_durably(directory / RULES_FILE_NAME, rules)
    content = json.dumps(config, indent=2, ensure_ascii=False)  # JSON is YAML
    write_file_durably(directory / CONFIG_FILE_NAME, f"{content}\n".encode())


def _build_job(
    federation_name: str, study: str, role: Role, addresses: Sequence[Address]
) -> dict[str, Any]:
    """Return one node's job: Prometheus verifies one server name for each job."""
    node = addresses[0].node
    targets = [format_url(a.host, a.port).removeprefix("https://") for a in addresses]
    suffix = f"/{study}" if study else ""  # the alert rules aggregate by federation
    labels = {"federation": federation_name + suffix, "role": role, "node": node}
    return {
        "job_name": f"blockfed-{node}{suffix}",
        "scheme": "https",
        "tls_config": {
            "ca_file": CA_FILE_NAME,
            "cert_file": CREDENTIAL_FILE_NAME,
            "key_file": CREDENTIAL_FILE_NAME,
            "server_name": get_server_name(addresses[0]),
        },
        "static_configs": [{"targets": sorted(targets), "labels": labels}],
    }
