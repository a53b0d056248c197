"""The key-value requests and the replies of etcd's JSON gateway.

The gateway ignores unknown fields, so a misspelled `compare` would make a transaction
unconditional. In replies it omits false, zero and empty fields, hence the defaults.
"""

from base64 import b64encode
from collections.abc import Iterator, Mapping
from typing import Literal, TypedDict

from pydantic import Base64Bytes, BaseModel, ConfigDict, Field

from blockfed.server.metadata.store import Transaction

MAX_OPERATION_COUNT = 128
MAX_TRANSACTION_BYTES = (3 << 19) - 1024  # the default --max-request-bytes, less a header
_OPERATION_OVERHEAD_BYTES = 32  # an upper bound on the protobuf framing
_MAX_SPLIT_KEY_COUNT = 100
_MAX_SPLIT_BYTES = 1 << 20


class KeyRange(TypedDict, total=False):
    key: str
    range_end: str


class RangeRequest(KeyRange, total=False):
    limit: int
    revision: int
    keys_only: bool


class PutRequest(TypedDict):
    key: str
    value: str


class Operation(TypedDict, total=False):
    request_range: KeyRange
    request_put: PutRequest
    request_delete_range: KeyRange


class Comparison(TypedDict, total=False):
    key: str
    result: Literal["EQUAL"]
    target: Literal["CREATE", "VALUE"]
    create_revision: int
    value: str


class TransactionRequest(TypedDict):
    compare: list[Comparison]
    success: list[Operation]
    failure: list[Operation]


def _encode_base64(content: str | bytes) -> str:
    return b64encode(content.encode() if isinstance(content, str) else content).decode()


def _encode_prefix_end(prefix: str) -> str:
    # UTF-8 never contains the byte 0xff, so this bound follows every key with the prefix.
    return _encode_base64(prefix.encode() + b"\xff")


def build_key_request(key: str) -> RangeRequest:
    return RangeRequest(key=_encode_base64(key))


def build_page_request(prefix: str, start_key: str, limit: int, revision: int) -> RangeRequest:
    """Read `limit` keys with `prefix`, from `start_key` on. `revision=0` means the latest."""
    range_end = _encode_prefix_end(prefix)
    return RangeRequest(
        key=_encode_base64(start_key or "\0"), range_end=range_end, limit=limit, revision=revision
    )


def build_transaction_request(transaction: Transaction) -> TransactionRequest:
    """Raise ValueError for a transaction that etcd would always reject."""
    _check_transaction(transaction)
    deleted_ranges = [KeyRange(key=_encode_base64(key)) for key in transaction.deletes] + [
        KeyRange(key=_encode_base64(prefix), range_end=_encode_prefix_end(prefix))
        for prefix in transaction.deleted_prefixes
    ]
    puts = [
        PutRequest(key=_encode_base64(key), value=_encode_base64(value))
        for key, value in transaction.puts.items()
    ]
    return TransactionRequest(
        compare=[_build_comparison(key, value) for key, value in transaction.expected.items()],
        success=[Operation(request_delete_range=key_range) for key_range in deleted_ranges]
        + [Operation(request_put=put) for put in puts],
        failure=[
            Operation(request_range=KeyRange(key=_encode_base64(key)))
            for key in transaction.expected
        ],
    )


def build_logged_read_request(request: RangeRequest, absent_key: str) -> TransactionRequest:
    """The deletion of `absent_key` changes nothing, but sends `request` through the Raft log."""
    deletion = Operation(request_delete_range=build_key_request(absent_key))
    return TransactionRequest(
        compare=[], success=[Operation(request_range=request), deletion], failure=[]
    )


def _build_comparison(key: str, value: bytes | None) -> Comparison:
    if value is None:
        return Comparison(
            key=_encode_base64(key), result="EQUAL", target="CREATE", create_revision=0
        )
    return Comparison(
        key=_encode_base64(key), result="EQUAL", target="VALUE", value=_encode_base64(value)
    )


def find_size_fault(transaction: Transaction, key_prefix_bytes: int = 0) -> str | None:
    """Return the limit of etcd that `transaction` exceeds if each key gains `key_prefix_bytes`."""
    expected, puts, prefixes = transaction.expected, transaction.puts, transaction.deleted_prefixes
    changed_keys = [*puts, *transaction.deletes, *prefixes]
    if (operation_count := max(len(expected), len(changed_keys))) > MAX_OPERATION_COUNT:
        return f"transaction has {operation_count=}, limit is {MAX_OPERATION_COUNT}"
    # A compared key is also read in the failure branch, and a prefix is sent as two bounds.
    sent_keys = [*changed_keys, *expected, *expected, *prefixes]
    overhead_bytes = _OPERATION_OVERHEAD_BYTES + key_prefix_bytes
    size_bytes = sum(len(key.encode()) + overhead_bytes for key in sent_keys)
    size_bytes += sum(len(value) for value in (*expected.values(), *puts.values()) if value)
    if size_bytes > MAX_TRANSACTION_BYTES:
        return f"transaction has {size_bytes=}, limit is {MAX_TRANSACTION_BYTES}"
    return None


def split_puts(puts: Mapping[str, bytes]) -> Iterator[Transaction]:
    """Yield transactions that together write `puts`, each with space for the leader's fence."""
    batch, size_bytes = dict[str, bytes](), 0
    for key, value in puts.items():
        size_bytes += len(key) + len(value)
        if batch and (len(batch) == _MAX_SPLIT_KEY_COUNT or size_bytes > _MAX_SPLIT_BYTES):
            yield Transaction(puts=batch)
            batch, size_bytes = {}, len(key) + len(value)
        batch[key] = value
    if batch:
        yield Transaction(puts=batch)


def _check_transaction(transaction: Transaction) -> None:
    puts, prefixes = transaction.puts, transaction.deleted_prefixes
    if fault := find_size_fault(transaction):
        raise ValueError(fault)
    if "" in (*transaction.expected, *puts, *transaction.deletes, *prefixes):
        raise ValueError("transaction has an empty key or prefix")
    for key in puts:
        if key in transaction.deletes or key.startswith(tuple(prefixes)):
            raise ValueError(f"transaction both puts and deletes {key=}")


class GatewayReply(BaseModel):
    model_config = ConfigDict(frozen=True, defer_build=True)


class ErrorReply(GatewayReply):
    message: str


class Header(GatewayReply):
    member_id: int = 0
    revision: int = 0


class KeyValue(GatewayReply):
    key: Base64Bytes
    value: Base64Bytes = b""
    mod_revision: int = 0


class RangeReply(GatewayReply):
    header: Header
    entries: list[KeyValue] = Field(default=[], alias="kvs")
    has_more: bool = Field(default=False, alias="more")

    @property
    def first_value(self) -> bytes | None:
        return self.entries[0].value if self.entries else None


class OperationReply(GatewayReply):
    response_range: RangeReply | None = None


class TransactionReply(GatewayReply):
    header: Header
    succeeded: bool = False
    responses: list[OperationReply] = []

    @property
    def ranges(self) -> list[RangeReply]:
        return [item.response_range for item in self.responses if item.response_range]


class StatusReply(GatewayReply):
    header: Header
    version: str = ""
    leader_id: int = Field(default=0, alias="leader")
    is_learner: bool = Field(default=False, alias="isLearner")
    database_bytes: int = Field(default=0, alias="dbSize")
    used_bytes: int = Field(default=0, alias="dbSizeInUse")
    errors: list[str] = []

    def has_alarm(self, alarm: Literal["CORRUPT", "NOSPACE"]) -> bool:
        return any(alarm in error for error in self.errors)


class EtcdMember(GatewayReply):
    member_id: int = Field(alias="ID")
    name: str = ""  # empty until the member's first start
    peer_urls: list[str] = Field(alias="peerURLs")
    is_learner: bool = Field(default=False, alias="isLearner")


class MembersReply(GatewayReply):
    members: list[EtcdMember]


class Alarm(GatewayReply):
    member_id: int = Field(default=0, alias="memberID")
    alarm: str


class AlarmsReply(GatewayReply):
    alarms: list[Alarm] = []
