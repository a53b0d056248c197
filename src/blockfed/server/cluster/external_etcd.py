"""Binds a replica's data to the external etcd that holds its state."""

import logging
from pathlib import Path

from blockfed.model.record import Record
from blockfed.server.deployment.federation import Federation
from blockfed.server.deployment.nodes import REPLICA_FILE_NAME, ReplicaConfig
from blockfed.storage.records import read_record, write_record

FILE_NAME = "external-etcd.json"

logger = logging.getLogger(__name__)


class ExternalEtcd(Record):
    endpoints: tuple[str, ...]


def retain_external_etcd(config: ReplicaConfig, data_directory: Path) -> ReplicaConfig:
    """Store the endpoints in `config`, or return it with the stored ones if it has none.

    `node reissue` generates a `replica.json` without the edits that were made on this machine. With
    it, the replica would found an empty etcd cluster, and overwrite its client certificate.
    """
    path = data_directory / FILE_NAME
    stored = read_record(path, ExternalEtcd).endpoints if path.exists() else ()
    if stored and not config.external_etcd_endpoints:
        logger.warning(
            "%s has lost external_etcd_endpoints; using %s from %s", REPLICA_FILE_NAME, stored, path
        )
        return config.replace(external_etcd_endpoints=stored)
    if config.external_etcd_endpoints != stored:
        write_record(path, ExternalEtcd(endpoints=config.external_etcd_endpoints))
    return config


def get_key_prefix(config: ReplicaConfig, federation: Federation) -> str:
    is_external = bool(config.external_etcd_endpoints)
    return f"blockfed/{federation.initial_version.digest[:16]}/" if is_external else ""
