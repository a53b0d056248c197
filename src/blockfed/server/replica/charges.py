"""Keeps the sites' privacy charges beside the versions, for a restore from this disk."""

import asyncio
import logging
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.record import Record
from blockfed.protocol.budget import Charges
from blockfed.server.coordinator.records import BUDGET_PREFIX
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError
from blockfed.storage.records import read_record, write_record

CHARGES_FILE_NAME = "charges.json"

logger = logging.getLogger(__name__)


class StoredCharges(Record):
    version_number: int = -1  # every update up to this version has its charges here
    values: dict[str, Charges] = {}  # by etcd key

    def merge_values(self, values: dict[str, Charges]) -> dict[str, Charges]:
        merged = {k: self.values.get(k, Charges()).merge_charges(v) for k, v in values.items()}
        return self.values | merged


def read_charges(data_directory: Path) -> StoredCharges:
    """A missing or corrupt file has no charges."""
    try:
        return read_record(data_directory / CHARGES_FILE_NAME, StoredCharges)
    except ConfigurationError:
        return StoredCharges()


class ChargesCopy:
    def __init__(self, data_directory: Path, store: MetadataStore) -> None:
        self._directory = data_directory
        self._store = store
        self._version_number = -1

    async def copy_charges(self, version_number: int) -> None:
        """Store etcd's charges once for each committed version. The next call repeats a failure."""
        if version_number == self._version_number:
            return
        try:
            if values := await self._store.get_prefix(BUDGET_PREFIX):
                await asyncio.to_thread(self._write_charges, version_number, values)
        except (StoreUnavailableError, OSError) as error:
            logger.warning("cannot copy the privacy charges: %s", error)
        else:
            self._version_number = version_number

    def _write_charges(self, version_number: int, values: dict[str, bytes]) -> None:
        charges = {key: Charges.decode(value) for key, value in values.items()}
        merged = read_charges(self._directory).merge_values(charges)
        stored = StoredCharges(version_number=version_number, values=merged)
        write_record(self._directory / CHARGES_FILE_NAME, stored)
