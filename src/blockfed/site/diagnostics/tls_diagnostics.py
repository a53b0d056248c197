"""Explains why a TLS connection to one node cannot be made. It sends no key and no request."""

import asyncio
import socket
import ssl
from datetime import datetime
from urllib.parse import SplitResult

from cryptography import x509

from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address, Role
from blockfed.security.authority import is_issued_by
from blockfed.transport.connections.connector import (
    ProxyError,
    open_connection,
    select_proxy,
    wait_for_lookup,
)
from blockfed.transport.connections.handover import select_entry
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.tls import (
    SERVER_DOMAIN,
    check_server_certificate,
    parse_subject,
)

CONNECT_TIMEOUT_SECONDS = 5


class CheckError(Exception):
    """A check failed. Both texts leave out the node, so that equal failures can be grouped."""

    def __init__(self, problem: str, remedy: str) -> None:
        super().__init__(problem, remedy)
        self.problem = problem
        self.remedy = remedy


async def fetch_certificate(
    address: Address, gateway: tuple[str, int] | None, proxy: SplitResult | None
) -> x509.Certificate:
    """Return the certificate that is presented for `address`, unverified."""
    port, server_name = select_entry(address, Role.SITE)
    host, port = gateway or (address.host, port)
    proxy = select_proxy(proxy, host, port)
    await wait_for_lookup(host, port, proxy)
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            connection = await open_connection(host, port, proxy)
    except (OSError, UnicodeError) as error:
        raise _explain_connection_error(error, host, gateway, proxy) from None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(
                sock=connection, ssl=context, server_hostname=server_name
            )
        content = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
        writer.transport.abort()
        return x509.load_der_x509_certificate(content)
    except (OSError, ValueError) as error:
        cause = "the node is down or missing from the gateway" if gateway else "the port is wrong"
        raise CheckError(
            f"the port is open, but no TLS handshake completes ({type(error).__name__})",
            f"Either {cause}, so tell the operator, or a firewall filters by server name and must "
            f"allow *.{SERVER_DOMAIN}.",
        ) from None


async def check_identity(
    certificate: x509.Certificate, network: HttpNetwork, address: Address
) -> None:
    node, authorities = address.node, network.credentials.authorities
    if certificate.issuer != authorities[0].subject:
        raise _explain_foreign_certificate(certificate)
    if not any(is_issued_by(certificate, authority) for authority in authorities):
        try:  # only a handshake provides the links from a later generation of the authority
            await network.fetch_server_certificate(address, CONNECT_TIMEOUT_SECONDS)
        except RequestError:
            raise _explain_foreign_certificate(certificate) from None
    try:
        check_server_certificate(certificate, node)
    except ValueError:
        raise CheckError(
            f"wrong name: the server is {parse_subject(certificate.subject).name}, not {node}",
            "The address or the gateway leads to another node. Ask the operator for a current "
            "connection.json.",
        ) from None


def check_validity(certificate: x509.Certificate, now: datetime) -> None:
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if not start <= now <= end:
        problem = f"expired on {end:%F}" if now > end else f"is not valid before {start:%F}"
        raise CheckError(
            f"the server's certificate {problem}",
            f"If the date is not {now:%F}, set the clock. Otherwise tell the operator.",
        )


def _explain_foreign_certificate(certificate: x509.Certificate) -> CheckError:
    issuer = repr(certificate.issuer.rfc4514_string())
    try:
        parse_subject(certificate.subject)
    except ValueError:
        return CheckError(
            f"TLS interception, or another service: the certificate was issued by {issuer}",
            f"Have the firewall or proxy pass *.{SERVER_DOMAIN} through without TLS inspection. "
            "Trusting that issuer cannot help, because the server must see this site's key.",
        )
    return CheckError(
        f"unknown issuer {issuer}: this is not the authority in ca.pem",
        "The address belongs to another federation, or to one that was created again, or TLS "
        "inspection signed the certificate again. Ask the operator which issuer is right.",
    )


def _explain_connection_error(
    error: Exception, host: str, gateway: tuple[str, int] | None, proxy: SplitResult | None
) -> CheckError:
    target = f"{host}:{gateway[1]}" if gateway else "that host and port"
    if isinstance(error, ProxyError):
        if error.status == "407":
            remedy = "Set HTTPS_PROXY=http://USER:PASSWORD@HOST:PORT (Basic authentication)."
        else:
            remedy = f"Have the proxy allow CONNECT to {target}. If it does, the server is down."
        return CheckError(f"the proxy refuses the connection with status {error.status!r}", remedy)
    if isinstance(error, TimeoutError):
        cause = f"no answer in {CONNECT_TIMEOUT_SECONDS} s"
    else:
        cause = "connection refused" if isinstance(error, ConnectionRefusedError) else str(error)
    if proxy:
        return CheckError(
            f"no connection through the proxy {proxy.hostname}:{proxy.port or 80}: {cause}",
            f"Check HTTPS_PROXY, and that the proxy may connect to {target}.",
        )
    if isinstance(error, socket.gaierror | UnicodeError):
        return CheckError(
            f"the host name {host!r} does not resolve",
            "Check DNS. If this network reaches the internet through a proxy, set HTTPS_PROXY.",
        )
    return CheckError(
        f"the port is blocked or closed: {cause}",
        f"Allow outbound TCP to {target}, or set HTTPS_PROXY. Otherwise the server is down.",
    )
