"""A site's part of secure aggregation: it weights, checks and masks its own update.

A site signs each update's envelope with Ed25519, and encrypts the seed with HPKE (X25519,
HKDF-SHA256, AES-256-GCM). Its outbox has no seed.
"""

import hmac
import logging
import math
import secrets
import shlex
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from blockfed.aggregation.value_range import describe_range_fault
from blockfed.aggregation.weights import compute_weight_factor
from blockfed.client.fetch import Profile
from blockfed.client.version_cache import Version
from blockfed.codec.kernels import Values, find_largest_magnitude, view_values
from blockfed.codec.masked import (
    FRACTIONS_PER_UNIT,
    MAX_STOCHASTIC_UNITS,
    SEED_BYTES,
    ValueRangeError,
    compute_scale,
    mask_values,
    round_stochastically,
)
from blockfed.errors import ConfigurationError
from blockfed.model.codec import Encoding, Payload
from blockfed.model.layout import Chunk, Layout
from blockfed.model.schema import TensorKind, format_names
from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.masks import EnvelopeHeader, contains_chunk, list_masked_sections
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import (
    GET_MASKING_PARAMETERS,
    MAX_EXAMPLE_COUNT,
    Declaration,
    MaskingParameters,
)
from blockfed.security.envelopes import build_envelope, read_signing_key
from blockfed.site.privacy.masked_update_ids import assign_update_id
from blockfed.site.privacy.policy import PolicyError, get_policy_path, read_policy
from blockfed.site.privacy.wide_chunks import MIN_NARROW_UNITS, NarrowChunkError, widen_chunks
from blockfed.site.updates.delta import DeltaEncoder, find_largest_tensor
from blockfed.transport.leader import LeaderClient

NORM_DIGIT_COUNT = 2  # enough for the norm guard; a tiny block's exact norm would reveal its values
SAMPLE_SIZE = 256

logger = logging.getLogger(__name__)


class UpdateMask:
    """The seed and the weights of one update. Each chunk may be masked with one content only."""

    def __init__(
        self,
        site_directory: Path,
        parameters: MaskingParameters,
        base_number: int,
        schema_digest: str,
    ) -> None:
        policy = read_policy(site_directory)
        if policy.mask_service_key != parameters.service_key:
            raise PolicyError(
                f"the servers name the mask service key {parameters.service_key}, which is not the "
                f"mask_service_key in {get_policy_path(site_directory)}; nothing was sent. "
                "Accept a new key only from the organization that runs the mask service"
            )
        if parameters.weight_limit is None:
            raise ConfigurationError(
                f"the mask service has not registered site {parameters.site!r}; send the output of "
                "`blockfed site mask-setup` to the organization that runs it"
            )
        self._directory = site_directory
        self._parameters = parameters
        self._weight_limit = min(parameters.weight_limit, parameters.weight_capacity)
        self._base_number = base_number
        self._schema_digest = schema_digest
        self._policy = policy
        self._signing_key = read_signing_key(site_directory)
        self._seed = secrets.token_bytes(SEED_BYTES)
        self.staleness = max(0, parameters.latest_number - base_number)
        self.wide_chunks = parameters.wide_chunks
        self.max_values = {
            TensorKind.PARAMETER: parameters.max_delta,
            TensorKind.BUFFER: parameters.max_buffer_value,
        }
        self._scales = {
            kind: compute_scale(max_value, parameters.weight_capacity)
            for kind, max_value in self.max_values.items()
        }

    def is_weight_limited(self, example_count: int) -> bool:
        return example_count * self._parameters.weight_multiplier > self._weight_limit

    def compute_weight(self, example_count: int) -> float:
        """The discount for staleness ends at the policy's minimum, so it causes no refusal."""
        weight = min(example_count * self._parameters.weight_multiplier, self._weight_limit)
        min_weight, _ = self._policy.compute_weight_range(example_count)
        return max(compute_weight_factor(weight, self.staleness), min(weight, min_weight))

    def mask_chunk(self, chunk: Chunk, values: Values, example_count: int) -> tuple[Payload, float]:
        """Return the payload and the squared norm of `values`, or raise ValueRangeError."""
        return mask_values(
            values,
            self._seed,
            chunk.index,
            weight=self.compute_weight(example_count),
            scale=self._scales[chunk.kind],
            max_value=self.max_values[chunk.kind],
            is_wide=contains_chunk(self.wide_chunks, chunk.index),
        )

    def round_small_values(
        self, chunk: Chunk, values: Values, example_count: int, masked: Payload
    ) -> dict[str, float]:
        """Remove the bias from `masked`, even if it is wide: one narrow member narrows a sum.

        Returns each tensor's largest magnitude in units, or any that reaches `MIN_NARROW_UNITS`.
        """
        factor = self.compute_weight(example_count) / self._scales[chunk.kind]
        words = np.frombuffer(masked.content, np.uint32).reshape(-1, len(values))
        magnitudes = {}
        for piece in chunk.slices:
            window = values[piece.chunk_range]
            sample = window[:: len(window) // SAMPLE_SIZE + 1]
            magnitude = float(np.abs(sample).max()) * factor
            # The rounding errors of a delta of many units are independent among the sites.
            is_biased = chunk.kind is TensorKind.BUFFER or magnitude < MAX_STOCHASTIC_UNITS
            if magnitude < MIN_NARROW_UNITS:
                magnitude = find_largest_magnitude(window) * factor
            if is_biased and magnitude:
                round_stochastically(words[:, piece.chunk_range], window, factor)
            magnitudes[piece.name] = magnitude
        return magnitudes

    def derive_update_id(self, content_id: str) -> str:
        """Return an ID that is equal for a retry, but cannot confirm a guess of the content.

        It covers the parameters, so that an update refused for them can be submitted again.
        """
        parameters = self._parameters.replace(latest_number=0, wide_chunks="").model_dump_json()
        key = hmac.digest(self._signing_key.private_bytes_raw(), b"blockfed update ID", "sha256")
        message = f"{content_id} {self._policy.min_contributors} {parameters}".encode()
        return hmac.digest(key, message, "sha256").hex()[:32]

    def assign_update_id(self, content_id: str) -> str:
        """Like `derive_update_id`, but a retry keeps its ID if the parameters have changed."""
        return assign_update_id(self._directory, content_id, self.derive_update_id(content_id))

    def attach_envelope(self, layout: Layout, declaration: Declaration) -> Declaration:
        weights = {b: self.compute_weight(n) for b, n in declaration.example_counts.items()}
        header = EnvelopeHeader(
            service_key=self._parameters.service_key,
            site=self._parameters.site,
            schema_digest=self._schema_digest,
            base_number=self._base_number,
            min_contributors=self._policy.min_contributors,
            weight_capacity=self._parameters.weight_capacity,
            sections=list_masked_sections(
                layout, weights, declaration.buffer_only_blocks, self._scales
            ),
        )
        envelope = build_envelope(header, self._seed, self._signing_key)
        return declaration.replace(envelope=envelope, wide_chunks=self.wide_chunks)


class MaskingEncoder(DeltaEncoder):
    """Gives only masked payloads, and makes the checks for which a worker needs plaintext."""

    def __init__(
        self,
        mask: UpdateMask,
        layout: Layout,
        base: Version,
        tensors: Mapping[str, Any],
        example_counts: Mapping[str, Any],
        buffer_only_blocks: Collection[str] = (),
    ) -> None:
        super().__init__(
            layout, base, tensors, example_counts, buffer_only_blocks, Encoding.FLOAT32
        )
        self.encoding = Encoding.MASKED
        self.has_wide_chunks = bool(mask.wide_chunks)
        self._mask = mask
        self._squared_norms: dict[int, float] = {}  # by chunk index
        for name, count in self.example_counts.items():
            if not 1 <= count <= MAX_EXAMPLE_COUNT:
                detail = f"block {name!r} has example count {count}, outside 1..{MAX_EXAMPLE_COUNT}"
                self._add_fault(RefusalReason.INVALID_EXAMPLE_COUNT, detail)

    def encode_chunks(self, consume: Callable[[Chunk, Payload, int], None]) -> None:
        range_faults: dict[int, str] = {}
        magnitudes: dict[int, dict[str, float]] = {}  # by chunk index and tensor name

        def mask_payload(chunk: Chunk, payload: Payload, checksum: int) -> None:
            assert chunk.index not in self._squared_norms, "a mask must not be used twice"
            if self.faults:
                return
            values, count = view_values(payload.content), self.example_counts[chunk.block]
            try:
                masked, squared_norm = self._mask.mask_chunk(chunk, values, count)
            except ValueRangeError:
                if np.isfinite(values).all():  # else the base class reports the fault
                    range_faults[chunk.index] = self._describe_overflow(chunk, values)
                return
            self._squared_norms[chunk.index] = squared_norm
            if detail := describe_range_fault(chunk, payload.content, squared_norm):
                range_faults[chunk.index] = detail
            else:
                magnitudes[chunk.index] = self._mask.round_small_values(
                    chunk, values, count, masked
                )
                consume(chunk, masked, checksum)

        super().encode_chunks(mask_payload)
        if range_faults:
            self._add_fault(RefusalReason.VALUE_OUT_OF_RANGE, range_faults[min(range_faults)])
        if not self.faults:
            self._check_precision(magnitudes)

    def _check_precision(self, magnitudes: Mapping[int, Mapping[str, float]]) -> None:
        """Raise NarrowChunkError if more chunks must be wide, or warn if that does not suffice."""
        units: dict[str, float] = defaultdict(float)
        steps: dict[str, float] = defaultdict(lambda: 1 / FRACTIONS_PER_UNIT)
        for index, chunk_magnitudes in magnitudes.items():
            for name, magnitude in chunk_magnitudes.items():
                units[name] = max(units[name], magnitude)
                if not contains_chunk(self._mask.wide_chunks, index):
                    steps[name] = 1
        # An unchanged tensor too: a narrow member narrows the sum of the others' small values.
        names = [name for name, magnitude in units.items() if magnitude < MIN_NARROW_UNITS]
        wide_chunks = widen_chunks(self._layout, self._mask.wide_chunks, names)
        if wide_chunks != self._mask.wide_chunks:
            raise NarrowChunkError(wide_chunks)
        if coarse_tensors := [name for name in names if 0 < units[name] < steps[name]]:
            logger.warning(
                "the values of %s are below one unit of this site's masked update, so the rounding "
                "adds noise of their own size; the operator can lower the weight capacity to the "
                "total of the weight limits, with `blockfed round set-capacity`",
                format_names(coarse_tensors),
            )

    def complete_declaration(self, declaration: Declaration) -> Declaration:
        if self.faults:
            return declaration.replace(update_id=self._mask.derive_update_id(declaration.update_id))
        update_id = self._mask.assign_update_id(declaration.update_id)
        if any(map(self._mask.is_weight_limited, declaration.example_counts.values())):
            logger.warning(
                "update %s has less weight than its example counts: they exceed the site's "
                "weight_limit, which the organization that runs the mask service can raise",
                update_id,
            )
        return self._mask.attach_envelope(self._layout, declaration).replace(
            update_id=update_id,
            norms=self._compute_norms(TensorKind.PARAMETER, declaration.example_counts),
            buffer_norms=self._compute_norms(TensorKind.BUFFER, declaration.example_counts),
        )

    def _compute_norms(self, kind: TensorKind, block_names: Collection[str]) -> dict[str, float]:
        totals: dict[str, float] = defaultdict(float)
        for chunk in self.chunks:
            if chunk.kind is kind and chunk.block in block_names:
                totals[chunk.block] += self._squared_norms[chunk.index]
        return {b: float(f"{math.sqrt(total):.{NORM_DIGIT_COUNT}g}") for b, total in totals.items()}

    def _describe_overflow(self, chunk: Chunk, values: Values) -> str:
        is_buffer = chunk.kind is TensorKind.BUFFER
        subject, key = ("value", "max_buffer_value") if is_buffer else ("delta", "max_delta")
        return (
            f"a {subject} of tensor {find_largest_tensor(chunk, values)!r} exceeds "
            f"secure_aggregation.{key}={self._mask.max_values[chunk.kind]:g}"
        )


async def fetch_masking_parameters(
    site_directory: Path, leader: LeaderClient, profile: Profile
) -> MaskingParameters | None:
    """Return None only if both the site's policy and the federation expect plaintext."""
    check_masking_mode(site_directory, profile)
    return await leader.call(GET_MASKING_PARAMETERS, Empty()) if profile.is_masked else None


def check_masking_mode(site_directory: Path, profile: Profile) -> None:
    """Raise unless the site's policy and the federation agree on secure aggregation."""
    path = get_policy_path(site_directory)
    is_pinned = read_policy(site_directory).mask_service_key is not None
    if is_pinned and not profile.is_masked:
        raise PolicyError(
            f"{path} sets mask_service_key, but the servers do not offer secure aggregation; "
            "nothing was sent"
        )
    if profile.is_masked and not is_pinned:
        argument = shlex.quote(str(site_directory))
        raise PolicyError(
            f"the federation uses secure aggregation, but {path} has no mask_service_key; nothing "
            "was sent. Get the key from the organization that runs the mask service, and run "
            f"`blockfed site mask-setup {argument} KEY`. In a trial on one machine, run only "
            f"`blockfed masks add-local-sites --directory federation/mask-service {argument}`, "
            "where federation/ is the directory of `blockfed cluster up`"
        )
