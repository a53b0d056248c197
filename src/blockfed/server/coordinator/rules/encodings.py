"""Which encodings an update may have, while the operator changes them. Pure.

A declaration names an allowed encoding, or is refused as `schema_mismatch`. Each frame has that
one, or an exact one that takes no more bytes. An update is refused as `non_finite_value` if it has
a NaN or an infinity, if a delta overflows the encoding, or if a payload or a scale is malformed.
"""

from collections.abc import Iterable

from blockfed.model.codec import Encoding
from blockfed.model.config import EncodingSettings
from blockfed.model.layout import Layout
from blockfed.protocol.errors import ErrorCode, RefusalReason, RequestError
from blockfed.protocol.sites import Declaration, Refusal, build_refusal
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.records import ClusterState


def check_upload_encoding(
    layout: Layout, state: ClusterState, declaration: Declaration
) -> Refusal | None:
    """Permit what was allowed at any time since the update's base, so a change loses no training.

    The schema's encoding is always permitted, because an outbox of release 0.2.0 has no other.
    """
    if declaration.encoding is Encoding.MASKED:
        return None  # see `check_masking`
    schema_encodings = layout.schema.encodings
    precision = (declaration.encoding or schema_encodings.upload).precision
    allowed = state.settings.get_encodings(schema_encodings).upload
    was_allowed = declaration.base.number <= state.removed_encodings.get(precision, -1)
    if was_allowed or precision in (*allowed, schema_encodings.upload):
        return None
    detail = f"the update has the encoding {declaration.encoding}; expected {' or '.join(allowed)}"
    return build_refusal(RefusalReason.SCHEMA_MISMATCH, detail)


def replace_encodings(
    layout: Layout, state: ClusterState, encodings: EncodingSettings
) -> ClusterState:
    """Return `state` with `encodings`, and with a record of those that it no longer allows."""
    old = state.settings.get_encodings(layout.schema.encodings)
    if encodings == old:
        return state
    removed = dict.fromkeys(sorted({*old.upload} - {*encodings.upload}), state.latest.number)
    return state.replace(
        settings=state.settings.replace(encodings=encodings),
        removed_encodings=state.removed_encodings | removed,
    )


def validate_ternary(encodings: EncodingSettings, is_masked: bool) -> None:
    """Raise if `encodings` has ternary where the federation cannot use it."""
    try:
        if is_masked:
            encodings.validate_masking()
    except ValueError as error:
        raise RequestError(ErrorCode.BAD_REQUEST, str(error)) from None


def validate_encodings(layout: Layout, state: ClusterState, workers: Iterable[WorkerInfo]) -> None:
    """Raise unless each of `workers` can stage an update in the encodings of `state`."""
    largest = state.settings.get_encodings(layout.schema.encodings).upload[0]
    update_bytes = layout.compute_transfer_size(layout.blocks, largest)
    for worker in workers:
        if worker.memory_bytes + worker.disk_bytes < update_bytes:
            detail = (
                f"an update in {largest} has up to {update_bytes} bytes, which exceeds the "
                f"staging budgets of worker {worker.address}; raise them first"
            )
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
