"""The endpoints of `model extend`."""

from pydantic import JsonValue

from blockfed.model.capacity import MAX_RECORD_BYTES
from blockfed.model.record import Count, Digest, Record
from blockfed.model.schema import SchemaExtension
from blockfed.protocol.operators import Progress
from blockfed.protocol.rpc import Call, Empty, Role, Upload


class ChunkDigests(Record):
    digests: tuple[Digest, ...]


class ExtendRequest(Record):
    index: Count  # the count of extensions that the operator saw, which identifies a retry
    extension: SchemaExtension
    chunk_digests: tuple[Digest, ...]  # of the new chunks, in layout order
    settings: dict[str, JsonValue] = {}  # of the new blocks and modalities, as in `SettingsChange`


_OPERATORS = {Role.OPERATOR}

# Served by the coordinator. The check changes nothing, and returns an earlier attempt's result.
CHECK_EXTENSION = Call(
    "/v1/operator/extension/check",
    _OPERATORS,
    ExtendRequest,
    Progress,
    max_request_bytes=MAX_RECORD_BYTES,
)
EXTEND_MODEL = Call(
    "/v1/operator/extension/commit",
    _OPERATORS,
    ExtendRequest,
    Progress,
    max_request_bytes=MAX_RECORD_BYTES,
)
# Served by every replica. A reservation suspends deletion, and replies with the missing chunks.
RESERVE_CHUNKS = Call(
    "/v1/operator/chunks/reserve",
    _OPERATORS,
    ChunkDigests,
    ChunkDigests,
    max_request_bytes=MAX_RECORD_BYTES,
)
STORE_CHUNKS = Upload("/v1/operator/chunks/put", _OPERATORS, Empty, Empty)
