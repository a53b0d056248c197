"""All that differs at a worker between sums of plaintext and of masked updates."""

from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import partial
from typing import Protocol

from blockfed.aggregation.value_range import describe_buffer_fault, raise_zero_variances
from blockfed.codec.kernels import Values, find_largest_magnitude, view_bytes
from blockfed.codec.masked import (
    FRACTIONS_PER_UNIT,
    MAX_WEIGHT_PER_CAPACITY,
    compute_scale,
    unmask_sum,
)
from blockfed.concurrency import run_all
from blockfed.model.capacity import MAX_SITE_COUNT
from blockfed.model.codec import Encoding
from blockfed.model.config import SecureAggregationConfig
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.masks import READ_MASK_SUMS, ReadMaskSums, list_mask_nodes
from blockfed.protocol.rpc import Address, Network
from blockfed.protocol.workers import Finalize
from blockfed.server.deployment.federation import Federation
from blockfed.server.mask_client import TIMEOUT_SECONDS, MaskClient

# Lengthens the wait for one frame: a node that has not prepared a sum computes it on request.
MODEL_BYTES_PER_TIMEOUT_SECOND = 100e6
ROUNDING_FACTOR = 1 + 2**-20  # bounds the float32 errors of masking and unmasking

# Turns a chunk's accumulator and total weight into its weighted sum, or None if that is invalid.
SumDecoder = Callable[[Chunk, Values, float], Values | None]


class Aggregator(Protocol):
    sum_encoding: Encoding  # of accumulators, partial sums and compacted chunks

    async def load_decoder(
        self, command: Finalize, accumulators: Mapping[int, Values]
    ) -> SumDecoder: ...


def create_aggregator(federation: Federation, network: Network) -> Aggregator:
    if federation.secure_aggregation is None:
        return FloatAggregator()
    timeout = TIMEOUT_SECONDS + federation.layout.size / MODEL_BYTES_PER_TIMEOUT_SECOND
    client = MaskClient(network, federation.mask_nodes)
    return MaskedAggregator(federation.secure_aggregation, client, timeout)


class FloatAggregator:
    sum_encoding = Encoding.FLOAT32

    async def load_decoder(
        self, command: Finalize, accumulators: Mapping[int, Values]
    ) -> SumDecoder:
        return lambda _chunk, accumulator, _total_weight: accumulator


class MaskedAggregator:
    sum_encoding = Encoding.MASKED

    def __init__(self, config: SecureAggregationConfig, client: MaskClient, timeout: float) -> None:
        self._config = config
        self._client = client
        self._timeout = timeout

    async def load_decoder(
        self, command: Finalize, accumulators: Mapping[int, Values]
    ) -> SumDecoder:
        """Download the mask sum of each chunk index, from the node that has prepared it."""
        if (unmasking := command.unmasking) is None:
            return lambda *_: None  # the round is not sealed, so no block advances
        mask_sums: dict[int, memoryview] = {}
        counts_by_nodes: dict[tuple[Address, ...], dict[int, int]] = defaultdict(dict)
        for index, words in accumulators.items():
            counts_by_nodes[tuple(list_mask_nodes(self._client.nodes, index))][index] = len(words)
        download = partial(self._download_sums, unmasking.round_number, mask_sums)
        await run_all(
            self._client.try_nodes(nodes, partial(download, word_counts))
            for nodes, word_counts in counts_by_nodes.items()
        )
        return lambda chunk, accumulator, total_weight: self._decode_sum(
            chunk,
            accumulator,
            total_weight,
            mask_sums.pop(chunk.index),
            unmasking.scales[chunk.kind],
        )

    async def _download_sums(
        self,
        round_number: int,
        output: dict[int, memoryview],
        word_counts: dict[int, int],
        node: Address,
    ) -> None:
        counts = {index: count for index, count in word_counts.items() if index not in output}
        request = ReadMaskSums(round_number=round_number, value_counts=counts)
        network = self._client.network
        async with network.download(node, READ_MASK_SUMS, request, self._timeout) as frames:
            while header := await frames.read_header():
                if Encoding.MASKED.is_payload_size(header.size, counts.get(header.index, -1)):
                    output[header.index] = await frames.read_payload()
        if missing_indexes := counts.keys() - output.keys():
            detail = f"{node} sent no mask sum of chunk {min(missing_indexes)}"
            raise RequestError(ErrorCode.MISSING_STATE, detail)

    def _decode_sum(
        self, chunk: Chunk, masked: Values, total_weight: float, mask_sum: memoryview, scale: float
    ) -> Values | None:
        """Apply to the mean the bounds that no server can check in a masked update."""
        is_wide = len(masked) > chunk.value_count
        values = unmask_sum(view_bytes(masked), mask_sum, scale, is_wide=is_wide)
        is_buffer = chunk.kind is TensorKind.BUFFER
        max_value = self._config.max_buffer_value if is_buffer else self._config.max_delta
        if compute_scale(max_value, total_weight) > MAX_WEIGHT_PER_CAPACITY * scale:
            return None
        limit = ROUNDING_FACTOR * max_value * total_weight + MAX_SITE_COUNT * scale
        if values is None or not find_largest_magnitude(values) <= limit:
            return None
        if is_buffer and describe_buffer_fault(chunk, view_bytes(values / total_weight)):
            return None
        if is_buffer:
            raise_zero_variances(chunk, values, scale / FRACTIONS_PER_UNIT if is_wide else scale)
        return values
