"""The interface between the roles and the network.

Roles are written against `Network` and `Router`, so the same code runs over HTTPS and in the
deterministic simulation. There are three kinds of endpoint: a `Call` exchanges two JSON messages,
an `Upload` appends frames to its request, and a `Download` replies with frames.
"""

from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Collection, Iterable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from enum import StrEnum
from typing import Annotated, Any, Generic, NamedTuple, Protocol, TypeVar

from pydantic import Field, StringConstraints

from blockfed.model.codec import Encoding
from blockfed.model.operator_access import DEFAULT_STUDY_NAME, OperatorAccess
from blockfed.model.record import OMIT_IF_EMPTY, OMIT_IF_NONE, Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.limits import (
    MAX_MESSAGE_VALUES,
    REQUEST_BURST,
    REQUEST_UNIT_BYTES,
    REQUESTS_PER_SECOND,
    RateLimiter,
    has_too_many_values,
)
from blockfed.protocol.throttle import ReaderThrottle
from blockfed.protocol.versioning import PROTOCOL_VERSION, RELEASE

Request = TypeVar("Request", bound=Record)
Reply = TypeVar("Reply", bound=Record)

NodeName = Annotated[str, StringConstraints(pattern=r"^[a-z0-9]([a-z0-9-]{0,40}[a-z0-9])?$")]


class Role(StrEnum):
    SITE = "site"
    OPERATOR = "operator"
    REPLICA = "replica"
    WORKER = "worker"
    MONITOR = "monitor"  # may only read metrics and health
    MASK = "mask"  # a node of the mask service; it may call nothing
    INVITEE = "invitee"  # holds a token, and may only join


_EXTERNAL_ROLES = frozenset((Role.SITE, Role.INVITEE))


@dataclass(frozen=True)
class Peer:
    """The identity in a caller's certificate."""

    role: Role
    name: str
    credential_id: str  # constant across renewals; the unit of revocation
    # Set by the server that verified the certificate:
    key_id: str = ""  # changes with each renewal
    expires_at: int = 0  # Unix time
    # As claimed in the current request. They do not select another rate limit.
    release: str = field(default=RELEASE, compare=False)
    protocol_version: int = field(default=PROTOCOL_VERSION, compare=False)
    # From the certificate of a named operator. None for the one that `blockfed init` issues.
    access: Annotated[OperatorAccess | None, OMIT_IF_NONE] = None

    @property
    def is_external(self) -> bool:
        """Whether a hospital holds this identity, which makes it subject to limits."""
        return self.role in _EXTERNAL_ROLES


class ReplacedKeyError(RequestError):
    """A renewal has replaced the caller's key."""


class Address(Record):
    """Where a server process listens, and the node whose certificate it must present."""

    node: NodeName
    host: str
    port: Annotated[int, Field(ge=1, le=65535)]
    # Of a further study. Sites and operators connect to `port` minus this; see `handover.py`.
    port_offset: Annotated[int, Field(ge=0, lt=65535), OMIT_IF_EMPTY] = 0

    # A transfer compares and hashes addresses for each chunk, and pydantic's methods are slow.
    def __eq__(self, other: object) -> bool:
        return isinstance(other, Address) and vars(self) == vars(other)

    def __hash__(self) -> int:
        return hash((self.node, self.host, self.port))

    def __str__(self) -> str:
        return f"{self.node} ({self.host}:{self.port})"


def replace_addresses(addresses: Iterable[Address], changes: Iterable[Address]) -> list[Address]:
    """Return `addresses` in order, each replaced by any of `changes` that has the same node."""
    changes_by_node = {address.node: address for address in changes}
    return [changes_by_node.get(address.node, address) for address in addresses]


class Empty(Record):
    pass


class Frame(NamedTuple):
    index: int  # type: ignore[assignment]  # shadows tuple.index
    payload: memoryview  # bytes that must not change after they are passed to the transport
    encoding: Encoding | None = None  # of an update's chunk


class DeferrableFrame(Frame):
    """Its source reaches the next frame or its end without a wait, so one write may send both."""

    __slots__ = ()


class FrameHeader(NamedTuple):
    index: int  # type: ignore[assignment]  # shadows tuple.index
    size: int
    encoding: Encoding | None = None


class FrameReader(Protocol):
    @property
    def transferred_bytes(self) -> int:
        """A counter with an arbitrary origin, which also grows during `read_payload`."""

    async def read_header(self) -> FrameHeader | None:
        """Return the next frame's header, or None after the last frame."""

    async def read_payload(self) -> memoryview:
        """Return the payload of the last header, in an aligned buffer that the caller owns."""

    async def read_checked_payload(self, spare_bytes: int) -> tuple[memoryview, int]:
        """Also return its `compute_chunk_checksum`. Buffer up to `spare_bytes` of later frames."""


@dataclass(frozen=True)
class Endpoint(Generic[Request]):
    path: str
    roles: Collection[Role]
    request_type: type[Request]
    max_request_bytes: int = field(default=1 << 20, kw_only=True)  # of the JSON message
    # True: a node that does not know the revoked credentials yet serves it to sites too.
    is_served_without_quorum: bool = field(default=False, kw_only=True)
    accepts_replaced_key: bool = field(default=False, kw_only=True)
    is_throttled: bool = field(default=True, kw_only=True)  # by `ReaderThrottle`


@dataclass(frozen=True)
class Call(Endpoint[Request], Generic[Request, Reply]):
    reply_type: type[Reply]


@dataclass(frozen=True)
class Upload(Endpoint[Request], Generic[Request, Reply]):
    reply_type: type[Reply]


@dataclass(frozen=True)
class Download(Endpoint[Request]):
    pass


@dataclass(frozen=True)
class GetEndpoint(Endpoint[Empty]):
    """Answers a plain HTTP GET with text, for standard tools such as Prometheus."""


# Served by every server, from protocol version 6.
PING = Call("/v1/ping", {Role.REPLICA, Role.WORKER}, Empty, Empty, is_served_without_quorum=True)


class Network(Protocol):
    """The calling side. Every failure is a `RequestError`, and nothing is retried."""

    async def call(
        self, address: Address, endpoint: Call[Request, Reply], request: Request, timeout: float
    ) -> Reply:
        """Send `request`. Fails with `unreachable` after `timeout` seconds without progress."""

    async def upload(
        self,
        address: Address,
        endpoint: Upload[Request, Reply],
        request: Request,
        frames: AsyncIterable[Frame],
        timeout: float,
    ) -> Reply:
        """Send `request`, then `frames`. An exception raised by `frames` propagates as is."""

    def download(
        self, address: Address, endpoint: Download[Request], request: Request, timeout: float
    ) -> AbstractAsyncContextManager[FrameReader]:
        """Send `request` and read the reply's frames."""

    async def probe_port(self, address: Address, timeout: float) -> bool:
        """Return whether a new, direct TCP connection opens. It sends nothing."""

    def has_long_path(self) -> bool:
        """Return whether the servers may be outside this machine's datacenter."""

    def open_idle_connections(self, address: Address, count: int) -> None:
        """Start to connect, so that `count` later requests need no handshake. It never fails."""


class Router:
    """The serving side: the handlers of one process, and its check of each caller."""

    def __init__(self, check_peer: Callable[[Peer], None]) -> None:
        self.check_peer = check_peer
        self.study_name = DEFAULT_STUDY_NAME
        # While its results are equal, `check_peer` forbids no further peer. None: unknown.
        self.get_revoked_ids: Callable[[], tuple[str, ...] | None] = lambda: None
        self.record_request: Callable[[Peer], None] = lambda _: None  # of each incoming one
        # Of each upload and download: its start on the monotonic clock, and its bytes.
        self.record_transfer: Callable[[Peer, Endpoint[Any], float, int], None] = lambda *_: None
        self.record_backlog: Callable[[], None] = lambda: None  # connections wait for `accept`
        self.throttle = ReaderThrottle()
        self._limiter = RateLimiter("requests", REQUEST_BURST, REQUESTS_PER_SECOND)
        self.pages: dict[str, tuple[GetEndpoint, Callable[[], bytes]]] = {}
        self.routes: dict[str, tuple[Endpoint[Any], Callable[..., Any]]] = {}
        self.add_call(PING, _answer_ping)

    def add_call(
        self, endpoint: Call[Request, Reply], handler: Callable[[Peer, Request], Awaitable[Reply]]
    ) -> None:
        self.routes[endpoint.path] = (endpoint, handler)

    def add_upload(
        self,
        endpoint: Upload[Request, Reply],
        handler: Callable[[Peer, Request, FrameReader], Awaitable[Reply]],
    ) -> None:
        self.routes[endpoint.path] = (endpoint, handler)

    def add_download(
        self, endpoint: Download[Request], handler: Callable[[Peer, Request], AsyncIterator[Frame]]
    ) -> None:
        self.routes[endpoint.path] = (endpoint, handler)

    def add_page(self, page: GetEndpoint, render: Callable[[], bytes]) -> None:
        self.pages[page.path] = (page, render)

    def authorize_peer(self, peer: Peer, endpoint: Endpoint[Any]) -> None:
        """Raise unless `peer` may use `endpoint`. A transport calls this before any handler."""
        if peer.role not in endpoint.roles:
            detail = f"role {peer.role} may not call {endpoint.path}"
            raise RequestError(ErrorCode.FORBIDDEN, detail)
        if peer.access and (reason := peer.access.find_refusal(endpoint.path, self.study_name)):
            detail = f"{peer.access.role} {peer.name!r} may not call {endpoint.path}: {reason}"
            raise RequestError(ErrorCode.FORBIDDEN, detail)
        self.record_request(peer)
        try:
            self.check_peer(peer)
        except ReplacedKeyError:
            if not endpoint.accepts_replaced_key:
                raise
        except RequestError as error:
            if not (endpoint.is_served_without_quorum and error.code is ErrorCode.NO_QUORUM):
                raise
        if peer.is_external:
            self._limiter.acquire_units(peer)

    async def throttle_request(self, peer: Peer, endpoint: Endpoint[Any]) -> None:
        """Wait before a site's request, or a frame for a site or an operator, if a round closes."""
        is_operator_read = peer.role is Role.OPERATOR and isinstance(endpoint, Download)
        if endpoint.is_throttled and (peer.is_external or is_operator_read):
            await self.throttle.acquire_unit((peer, endpoint.path))

    def admit_message(self, peer: Peer, content: bytes) -> None:
        """Raise unless `content` is within the size and rate limits of `peer`."""
        if peer.is_external:
            self._limiter.acquire_units(peer, len(content) / REQUEST_UNIT_BYTES)
            if has_too_many_values(content):
                detail = f"a message may have at most {MAX_MESSAGE_VALUES} values"
                raise RequestError(ErrorCode.TOO_LARGE, detail)

    def charge_units(self, peer: Peer, unit_count: float) -> None:
        """Count expensive work as `unit_count` more requests."""
        if peer.is_external:
            self._limiter.charge_units(peer, unit_count)


async def _answer_ping(_peer: Peer, _request: Empty) -> Empty:
    return Empty()
