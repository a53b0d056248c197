"""The steps between the revisions of a chunk, which workers, replicas and sites apply alike.

The manifest lists up to 8 of a chunk's last steps, which together are smaller than the chunk:
usually one lossless step, three int8 steps, seven int4 steps or eight ternary ones. A site or
replica that holds the base of one downloads it and the later ones, adds them, and checks the
chunk's digest. Otherwise, or if that fails, it downloads the whole chunk. An unchanged chunk costs
nothing. If a site's process has verified the base itself, it checks each step's digest and the
result's XXH3 checksum instead.
"""

from collections.abc import Callable, Sequence

import numpy as np

from blockfed.codec.kernels import CODECS, encode_values, fold_payloads, view_bytes, view_values
from blockfed.model.codec import Payload
from blockfed.model.manifest import StoredStep
from blockfed.model.record import Digest, compute_digest


def trim_chain(steps: Sequence[StoredStep], chunk_size: int) -> Sequence[StoredStep]:
    """Return the last of `steps` that together have fewer bytes than the chunk."""
    while steps and sum(step.size for step in steps) >= chunk_size:
        steps = steps[1:]
    return steps


def select_chain(
    steps: Sequence[StoredStep], chunk_size: int, has_base: Callable[[Digest], bool]
) -> Sequence[StoredStep]:
    """Return the fewest steps from a local base, or none if the whole chunk costs less."""
    size = 0
    for index in reversed(range(len(steps))):
        step = steps[index]
        if (size := size + step.size) >= chunk_size or not CODECS[step.encoding].is_fast:
            break
        if has_base(step.base_digest):
            return steps[index:]
    return ()


def rebuild_chunk(
    base: memoryview,
    steps: Sequence[Payload],
    digest: Digest,
    is_intact: Callable[[memoryview], bool] = lambda _: False,
) -> memoryview | None:
    """Return the chunk named `digest`, or None if `base` plus `steps` is not that chunk.

    A result that the cheaper check `is_intact` accepts is not hashed.
    No argument needs to be verified first. A writable `base` is overwritten with the result.
    """
    try:
        values = view_values(base)
        terms = [(step, 1) for step in steps]
        content = view_bytes(fold_payloads(values, terms, None if base.readonly else values))
    except ValueError:
        return None
    return content if is_intact(content) or compute_digest(content) == digest else None


@np.errstate(all="ignore")
def recompute_step(step: StoredStep, base: memoryview, result: memoryview) -> memoryview | None:
    """Return the payload of an exact step, or None if this machine cannot encode it."""
    content = encode_values(view_values(result) - view_values(base), step.encoding).content
    return content if compute_digest(content) == step.digest else None
