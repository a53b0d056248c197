"""The int8 step between two revisions of a chunk, which workers and sites apply alike."""

from blockfed.codec.kernels import Values, fold_payloads, view_bytes, view_values
from blockfed.model.codec import Encoding, Payload
from blockfed.model.record import Digest, compute_digest


def apply_step(base: Values, step: memoryview) -> Values:
    """Return `base` plus the decoded `step`, with the same bits on every machine."""
    return fold_payloads(base, [(Payload(Encoding.INT8, len(base), step), 1)])


def rebuild_chunk(base: memoryview, step: memoryview, digest: Digest) -> memoryview | None:
    """Return the chunk named `digest`, or None if `base` and `step` do not produce it."""
    if len(base) % 4 or len(step) != Encoding.INT8.get_payload_size(len(base) // 4):
        return None
    payload = view_bytes(apply_step(view_values(base), step))
    return payload if compute_digest(payload) == digest else None
