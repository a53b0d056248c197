"""The client of the mask service's administrator."""

import asyncio
import os
from collections.abc import Sequence
from pathlib import Path

from blockfed.client.session import Session
from blockfed.concurrency import run_all
from blockfed.model.record import Record
from blockfed.protocol import mask_administration as calls
from blockfed.protocol.errors import RequestError
from blockfed.protocol.mask_administration import MaskNodeStatus, MaskSite, ReleaseRules
from blockfed.protocol.masks import PublicKey
from blockfed.protocol.rpc import Address, Empty
from blockfed.security.authority import AUTHORITY_DIRECTORY_NAME, CertificateAuthority
from blockfed.storage.records import read_record

SERVICE_FILE_NAME = "mask-service.json"
STATUS_TIMEOUT_SECONDS = 10


class MaskServiceInfo(Record):
    service_key: PublicKey
    nodes: tuple[Address, ...]  # the public addresses
    rules: ReleaseRules


class MaskAdministrator(Session):
    """Administers the mask service whose directory `blockfed masks init` wrote."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self.info = read_record(Path(directory) / SERVICE_FILE_NAME, MaskServiceInfo)
        super().__init__(directory)

    def add_sites(self, sites: Sequence[MaskSite], timeout: float | None = None) -> None:
        """Register `sites`, or change their weight limits."""
        for start in range(0, len(sites), calls.MAX_SITES_PER_REQUEST):
            batch = tuple(sites[start : start + calls.MAX_SITES_PER_REQUEST])
            request = calls.MaskSiteBatch(sites=batch)
            self.run_coroutine(self._leader.call(calls.ADD_MASK_SITES, request), timeout)

    def remove_site(self, name: str, timeout: float | None = None) -> None:
        request = calls.MaskSiteName(name=name)
        self.run_coroutine(self._leader.call(calls.REMOVE_MASK_SITE, request), timeout)

    def list_sites(self, timeout: float | None = None) -> tuple[MaskSite, ...]:
        return self.run_coroutine(self._leader.call(calls.LIST_MASK_SITES, Empty()), timeout).sites

    def get_status(self) -> dict[str, MaskNodeStatus]:
        """Return the status of each node, by name. It needs no quorum."""
        addresses = self.connection.replicas
        statuses = self.run_coroutine(run_all(map(self._get_node_status, addresses)), None)
        return {address.node: status for address, status in zip(addresses, statuses, strict=True)}

    async def _get_node_status(self, address: Address) -> MaskNodeStatus:
        try:
            endpoint = calls.GET_MASK_STATUS
            return await self._network.call(address, endpoint, Empty(), STATUS_TIMEOUT_SECONDS)
        except RequestError as error:
            return MaskNodeStatus(etcd_state=str(error))

    async def _write_credential(self) -> None:
        authority = CertificateAuthority(self.directory / AUTHORITY_DIRECTORY_NAME)
        peer = self._network.credentials.peer
        await asyncio.to_thread(authority.issue_credentials, peer, self.directory)
