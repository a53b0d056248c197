"""Selects the chunks whose masked values need a fraction word. See journal/wide-masked-sums.md.

Only these chunks are narrow, with 4 bytes for each value:

- Parameters of a block of over 1 MiB, if the weight capacity is at most the roster's capacity, and
  by the previous round their rounding noise is below both 2^-22 and 2^-10 of the deltas' root mean
  square.
- Chunks of over 8 MiB, and the largest blocks if a worker could not stage the update. Give each
  worker room for twice the model, plus two chunks.

A site widens chunks itself if a tensor's change is wholly below 32 units, or with
`fixed_upload_size`.
"""

import math
from collections import defaultdict
from collections.abc import Sequence

from blockfed.model.layout import Chunk, Layout
from blockfed.model.ledger import Ledger
from blockfed.model.schema import TensorKind

MAX_SMALL_BLOCK_BYTES = 1 << 20  # of parameters; such a block is always wide
# Of the rounding noise in a block's mean. The margin covers a round with far less weight.
MAX_ABSOLUTE_NOISE = 2**-22
MAX_RELATIVE_NOISE = 2**-10  # to the root mean square of the sites' deltas

Term = tuple[float, float]  # a contribution's weight and norm


def select_wide_chunks(layout: Layout, ledger: Ledger, scale: float, max_bytes: float) -> set[int]:
    """Return all trainable chunks but those for whose parameters `ledger` shows `scale` to suffice.

    The fraction words take at most `max_bytes`. Smaller sections have precedence.
    """
    terms: dict[str, list[Term]] = defaultdict(list)
    for update in ledger.updates:
        for name, weight in update.applied_weights.items():
            if name in update.norms:
                terms[name].append((weight, update.norms[name]))
    sections: list[list[Chunk]] = []
    for name, block in layout.blocks.items():
        sections.append([c for c in block.chunks if c.kind is TensorKind.BUFFER])
        chunks = [c for c in block.chunks if c.kind is TensorKind.PARAMETER]
        size = _sum_sizes(chunks)
        if size <= MAX_SMALL_BLOCK_BYTES or not _is_scale_sufficient(scale, terms[name], size // 4):
            sections.append(chunks)
    indexes: set[int] = set()
    for chunks in sorted(sections, key=_sum_sizes):
        if (max_bytes := max_bytes - _sum_sizes(chunks)) >= 0:
            indexes.update(chunk.index for chunk in chunks if chunk.can_be_wide)
    return indexes


def _is_scale_sufficient(scale: float, terms: Sequence[Term], value_count: int) -> bool:
    if not terms:
        return False
    total_weight = math.fsum(weight for weight, _ in terms)
    noise = scale / 2 * math.sqrt(len(terms)) / total_weight
    mean_norm = math.fsum(weight * norm for weight, norm in terms) / total_weight
    return noise <= min(MAX_ABSOLUTE_NOISE, MAX_RELATIVE_NOISE * mean_norm / math.sqrt(value_count))


def _sum_sizes(chunks: Sequence[Chunk]) -> int:
    return sum(chunk.size for chunk in chunks)
