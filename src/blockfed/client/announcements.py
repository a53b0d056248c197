"""Applies the cluster's announcement to a site's or an operator's directory."""

import asyncio
import logging
from pathlib import Path
from typing import NoReturn

from blockfed.client.connection import CONNECTION_FILE_NAME, Connection
from blockfed.errors import BlockfedError
from blockfed.protocol.announcements import (
    GET_ANNOUNCEMENT,
    REPORT_ADOPTION,
    Adoption,
    ReplicaAddresses,
)
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import GET_TIME
from blockfed.protocol.rpc import Address, Empty, Role, replace_addresses
from blockfed.security.renewal import Renewer
from blockfed.security.trust import read_generation
from blockfed.storage.records import read_record, write_record
from blockfed.transport.leader import Backoff, LeaderClient

PROBE_TIMEOUT_SECONDS = 10
MAX_RETRY_SECONDS = 600

logger = logging.getLogger(__name__)


class AnnouncementFollower:
    def __init__(self, directory: Path, role: Role, leader: LeaderClient, renewer: Renewer) -> None:
        self.lock = asyncio.Lock()  # held during an adoption
        self.is_probing = False  # a new address, which a firewall may still block
        self._directory = directory
        self._is_reporting = role is Role.SITE
        self._leader = leader
        self._renewer = renewer
        self._digest = ""  # in the last offer of a version
        self._has_changed = asyncio.Event()
        leader.on_announcement = self._record_digest

    def enable_reports(self) -> None:
        """Adopt and report as a site does, at once: a named operator may never fetch a version."""
        self._is_reporting = True
        self._has_changed.set()

    async def run(self) -> NoReturn:
        backoff = Backoff(1, MAX_RETRY_SECONDS)
        while True:
            await self._has_changed.wait()
            self._has_changed.clear()
            try:
                await self.adopt_announcement()
            except (BlockfedError, OSError) as error:
                logger.warning("cannot refresh %s: %s", self._directory, error)
                self._has_changed.set()
                await backoff.sleep()

    async def adopt_announcement(self) -> None:
        async with self.lock:
            announcement = await self._leader.call(GET_ANNOUNCEMENT, Empty())
            if announcement.authorities:
                await self._renewer.adopt_authorities(announcement.authorities)
            if not self._is_reporting:  # the federation's directory may have newer addresses
                return
            replicas = announcement.replicas
            errors = await self._adopt_addresses(replicas) if replicas else []
            adoption = Adoption(
                authority_generation=read_generation(self._directory),
                replicas_digest=replicas.digest if replicas and not errors else "",
            )
            await self._leader.call(REPORT_ADOPTION, adoption)
        if errors:
            detail = "; ".join(errors)
            raise BlockfedError(f"allow outbound TCP to each replica's new address: {detail}")

    async def _adopt_addresses(self, replicas: ReplicaAddresses) -> list[str]:
        """Use each new address at which its replica answers, and return the others' errors."""
        errors = []
        for address in replicas.addresses:
            if address not in self._leader.replicas:
                self.is_probing = True
                try:
                    await self._leader.network.call(
                        address, GET_TIME, Empty(), PROBE_TIMEOUT_SECONDS
                    )
                except RequestError as error:
                    errors.append(error.detail)
                else:
                    await asyncio.to_thread(self._store_address, address)
                    self._leader.move_replicas([address])
                finally:
                    self.is_probing = False
        return errors

    def _store_address(self, address: Address) -> None:
        connection = read_record(path := self._directory / CONNECTION_FILE_NAME, Connection)
        replicas = tuple(replace_addresses(connection.replicas, [address]))
        write_record(path, connection.replace(replicas=replicas))

    def _record_digest(self, digest: str) -> None:
        if digest != self._digest:
            self._digest = digest
            self._has_changed.set()
