"""A client of one etcd member's JSON gateway, over mutual TLS."""

import hashlib
import ssl
from collections.abc import Mapping
from pathlib import Path
from typing import TypeVar

import aiohttp
from pydantic import ValidationError

from blockfed.server.metadata.cpu_wait import scale_timeout
from blockfed.server.metadata.messages import (
    AlarmsReply,
    ErrorReply,
    EtcdMember,
    GatewayReply,
    MembersReply,
    RangeReply,
    RangeRequest,
    StatusReply,
    TransactionReply,
    TransactionRequest,
    build_page_request,
)
from blockfed.server.metadata.store import StoreUnavailableError
from blockfed.transport.tls import CA_FILE_NAME, CREDENTIAL_FILE_NAME

Reply = TypeVar("Reply", bound=GatewayReply)

REQUEST_TIMEOUT_SECONDS = 2.0
MAINTENANCE_TIMEOUT_SECONDS = 120.0
HASH_PAGE_KEY_COUNT = 2000
# Makes a member that has no leader fail a request at once, instead of blocking it.
_REQUIRE_LEADER_HEADERS = {"Grpc-Metadata-hasleader": "true"}


class ReplyTooLargeError(StoreUnavailableError):
    """The reply exceeds the gateway's limit, which is 4 MiB in etcd 3.4.16."""


def create_session(credentials_directory: Path) -> aiohttp.ClientSession:
    context = ssl.create_default_context(cafile=credentials_directory / CA_FILE_NAME)
    context.load_cert_chain(credentials_directory / CREDENTIAL_FILE_NAME)

    async def load_renewed_certificate(*_: object) -> None:
        context.load_verify_locations(credentials_directory / CA_FILE_NAME)
        context.load_cert_chain(credentials_directory / CREDENTIAL_FILE_NAME)

    hooks = aiohttp.TraceConfig()
    hooks.on_connection_create_start.append(load_renewed_certificate)
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context), trace_configs=[hooks])


class EtcdGateway:
    """Every failure is a `StoreUnavailableError`, and nothing is retried."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session = session
        self.url = url.rstrip("/")

    async def read_range(self, request: RangeRequest) -> RangeReply:
        return await self._post_request("kv/range", request, RangeReply)

    async def transact(self, request: TransactionRequest) -> TransactionReply:
        return await self._post_request("kv/txn", request, TransactionReply)

    async def get_status(self) -> StatusReply:
        return await self._post_request("maintenance/status", {}, StatusReply)

    async def hash_keys(self, revision: int) -> str:
        """Hash each key at `revision` with its last change's revision. 3.4.16 serves no HashKV."""
        digest, start_key = hashlib.sha256(), ""
        while True:
            request = build_page_request("", start_key, HASH_PAGE_KEY_COUNT, revision)
            request["keys_only"] = True
            page = await self.read_range(request)
            digest.update(b"".join(b"%b\0%d\0" % (e.key, e.mod_revision) for e in page.entries))
            if not page.has_more:
                return digest.hexdigest()
            start_key = page.entries[-1].key.decode() + "\0"

    async def list_members(self) -> list[EtcdMember]:
        return (await self._post_request("cluster/member/list", {}, MembersReply)).members

    async def add_learner(self, peer_url: str) -> list[EtcdMember]:
        """Return all members, the new one included."""
        request = {"peerURLs": [peer_url], "isLearner": True}
        return (await self._post_request("cluster/member/add", request, MembersReply)).members

    async def add_voter(self, peer_url: str) -> None:
        await self._post_request("cluster/member/add", {"peerURLs": [peer_url]}, GatewayReply)

    async def promote_learner(self, member_id: int) -> None:
        await self._post_request("cluster/member/promote", {"ID": str(member_id)}, GatewayReply)

    async def remove_member(self, member_id: int) -> None:
        await self._post_request("cluster/member/remove", {"ID": str(member_id)}, GatewayReply)

    async def update_peer_url(self, member_id: int, peer_url: str) -> None:
        request = {"ID": str(member_id), "peerURLs": [peer_url]}
        await self._post_request("cluster/member/update", request, GatewayReply)

    async def transfer_leadership(self, member_id: int) -> None:
        """Only Raft's leader serves this."""
        request = {"targetID": str(member_id)}
        await self._post_request("maintenance/transfer-leadership", request, GatewayReply)

    async def compact_history(self, revision: int) -> None:
        request = {"revision": revision, "physical": True}
        await self._post_request(
            "kv/compaction", request, GatewayReply, MAINTENANCE_TIMEOUT_SECONDS
        )

    async def defragment_database(self) -> None:
        await self._post_request(
            "maintenance/defragment", {}, GatewayReply, MAINTENANCE_TIMEOUT_SECONDS
        )

    async def deactivate_space_alarms(self) -> None:
        reply = await self._post_request("maintenance/alarm", {"action": "GET"}, AlarmsReply)
        for member_id in (alarm.member_id for alarm in reply.alarms if alarm.alarm == "NOSPACE"):
            request = {"action": "DEACTIVATE", "memberID": str(member_id), "alarm": "NOSPACE"}
            await self._post_request("maintenance/alarm", request, GatewayReply)

    async def _post_request(
        self,
        path: str,
        request: Mapping[str, object],
        reply_type: type[Reply],
        timeout: float = REQUEST_TIMEOUT_SECONDS,
    ) -> Reply:
        url, timeout = f"{self.url}/v3/{path}", scale_timeout(timeout)
        try:
            async with self._session.post(
                url,
                json=request,
                headers=_REQUIRE_LEADER_HEADERS,
                timeout=aiohttp.ClientTimeout(total=timeout),
            ) as response:
                body = await response.read()
            if response.status == 200:
                return reply_type.model_validate_json(body)
            message = ErrorReply.model_validate_json(body).message
        except TimeoutError as error:
            raise StoreUnavailableError(f"{url}: no reply within {timeout:.1f} s") from error
        except (aiohttp.ClientError, OSError) as error:
            raise StoreUnavailableError(f"{url}: {type(error).__name__}: {error}") from error
        except ValidationError as error:
            detail = f"unexpected reply with status {response.status}: {body[:200]!r}"
            raise StoreUnavailableError(f"{url}: {detail}") from error
        is_too_large = "received message larger than max" in message
        raise (ReplyTooLargeError if is_too_large else StoreUnavailableError)(f"{url}: {message}")
