"""Shows the mask nodes' certificates to an operator, who may have no route to those nodes."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from blockfed.protocol.announcements import MaskCertificates
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address, Empty, Peer
from blockfed.security.authority import encode_certificates
from blockfed.server.mask_client import TIMEOUT_SECONDS
from blockfed.transport.http.client import HttpNetwork


async def fetch_mask_certificates(
    network: HttpNetwork, mask_nodes: Sequence[Address], _peer: Peer, _request: Empty
) -> MaskCertificates:
    pems = {}

    async def fetch_certificate(address: Address) -> None:
        with suppress(RequestError):
            certificate = await network.fetch_server_certificate(address, TIMEOUT_SECONDS)
            pems[address.node] = encode_certificates([certificate]).decode()

    await asyncio.gather(*map(fetch_certificate, mask_nodes))
    return MaskCertificates(certificate_pems=pems)
