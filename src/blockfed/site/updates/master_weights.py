"""Removes the rounding error from float32 master weights that started from a 16-bit cast.

A cast moves two almost equal values on either side of a midpoint in opposite directions, and
training in float32 does not. See journal/bugs/master-weight-rounding.md.
"""

import contextlib
import math
from collections.abc import Callable, Collection, Iterator, Mapping
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.client.version_cache import Version
from blockfed.codec.kernels import Values
from blockfed.model.dtypes import get_dtype
from blockfed.model.layout import Layout
from blockfed.model.schema import Schema, TensorKind
from blockfed.site.updates.rounding import MIN_DISTINCT_VALUES, UNUSED_BITS

SAMPLED_TENSOR_COUNT = 16
SAMPLE_SIZE = 2048  # of each tensor
MIN_SPACING_RATIO = 3  # of the 16-bit values' spacing to the median step; larger steps hide a cast
MIN_MIDPOINT_ERROR = 3 / 8  # as a fraction of the spacing
MAX_KOLMOGOROV_STATISTIC = 2  # uniform values exceed it with probability 0.0007
MIN_MATCH_SHARE = 0.7  # float32 training has at most 0.5
MIN_EVIDENCE_BITS = 16  # for each direction of the rounding


class UnroundedTensors(Mapping[str, Any]):
    """`tensors`, whose float32 parameters are moved by the error of the base's cast to `dtype`."""

    def __init__(
        self,
        schema: Schema,
        read_base: Callable[[str], NDArray[Any] | None],  # None: the base lacks the tensor
        tensors: Mapping[str, Any],
        dtype: str,
        *,
        is_inferred: bool,  # then the trainer may have exempted some tensors from the cast
    ) -> None:
        self._schema, self._read_base, self._tensors = schema, read_base, tensors
        self._dtype, self._max_distance_ratio = get_dtype(dtype), 0.5 if is_inferred else 0

    @np.errstate(all="ignore")
    def __getitem__(self, name: str) -> Any:
        tensor = self._tensors[name]
        trained = _convert_master(self._schema, name, tensor)
        if trained is None or (base := self._read_base(name)) is None:
            return tensor
        base = base.astype(np.float32, copy=False).reshape(trained.shape)
        rounded = base.astype(self._dtype).astype(np.float32)
        step = trained - rounded
        is_exempt = np.linalg.norm(trained - base) <= self._max_distance_ratio * np.linalg.norm(
            step
        )
        return tensor if is_exempt else base + step

    def __contains__(self, name: object) -> bool:
        return name in self._tensors

    def __iter__(self) -> Iterator[str]:
        return iter(self._tensors)

    def __len__(self) -> int:
        return len(self._tensors)


def remove_base_rounding(
    layout: Layout, base: Version, tensors: Mapping[str, Any], blocks: Collection[str]
) -> Mapping[str, Any]:
    """Return `tensors` as if their training had started from the exact `base`."""
    schema = layout.schema

    def read_stored_tensor(name: str, min_count: float = math.inf) -> NDArray[Any] | None:
        """Return at least `min_count` values. A trainer may have changed `base.tensors`."""
        if (tensor := schema.tensors[name]).block not in base.block_revisions:
            return None
        parts = [
            base.read_values(chunk)[piece.chunk_range]
            for chunk in layout.blocks[tensor.block].trainable_chunks
            for piece in chunk.slices
            if piece.name == name and piece.start < min_count
        ]
        return np.concatenate(parts).astype(get_dtype(tensor.dtype), copy=False)

    read_sample = partial(read_stored_tensor, min_count=SAMPLE_SIZE)
    if (dtype := infer_base_dtype(schema, read_sample, tensors, blocks)) is None:
        return tensors
    return UnroundedTensors(schema, read_stored_tensor, tensors, dtype, is_inferred=True)


@np.errstate(all="ignore")
def infer_base_dtype(
    schema: Schema,
    read_base: Callable[[str], NDArray[Any] | None],  # at least `SAMPLE_SIZE` values
    tensors: Mapping[str, Any],
    blocks: Collection[str],
) -> str | None:
    """Return the 16-bit dtype from which the parameters of `blocks` started, if they show one."""
    names = [
        name
        for name, tensor in schema.tensors.items()
        if tensor.block in blocks and tensor.kind is TensorKind.PARAMETER
        if tensor.element_count >= MIN_DISTINCT_VALUES and name in tensors
    ]
    names.sort(key=lambda name: schema.tensors[name].element_count)
    samples = []
    for name in names[:: max(math.ceil(len(names) / SAMPLED_TENSOR_COUNT), 1)]:
        trained = _convert_master(schema, name, tensors[name])
        if trained is not None and (base := read_base(name)) is not None:
            old, new = (x.flat[:SAMPLE_SIZE].astype(np.float32) for x in (base, trained))
            # `round_base` recognizes values that are exact in 16 bits, and a mix has both kinds.
            is_master = (new != old) & (new.view(np.uint32) & UNUSED_BITS["F16"] != 0)
            old, new = old[is_master], new[is_master]
            if len(old) >= MIN_DISTINCT_VALUES:
                samples.append((old, new, float(np.median(np.abs(new - old)))))
    return next((dtype for dtype in UNUSED_BITS if _shows_cast(samples, dtype)), None)


def _shows_cast(samples: list[tuple[Values, Values, float]], dtype: str) -> bool:
    """`samples` has the base's values, the trained ones and the median step of each tensor."""
    errors, matches = [], []  # each error is a fraction of the spacing, up to 0.5
    for old, new, median_step in samples:
        spacing = np.spacing(np.abs(old)) * (UNUSED_BITS[dtype] + 1)
        is_coarse = spacing >= MIN_SPACING_RATIO * median_step
        old, new = old[is_coarse], new[is_coarse]
        rounded = old.astype(get_dtype(dtype)).astype(np.float32)
        error = (rounded - old) / spacing[is_coarse]
        if np.unique(rounded).size >= MIN_DISTINCT_VALUES and _is_uniform(error):
            errors.append(error)
            matches.append(np.abs(new - rounded) < np.abs(new - old))
    if not errors:
        return False
    error, is_match = np.concatenate(errors), np.concatenate(matches)
    return _is_uniform(error) and all(
        _has_significant_majority(is_match[sign * error >= MIN_MIDPOINT_ERROR]) for sign in (1, -1)
    )


def _is_uniform(errors: NDArray[Any]) -> bool:
    """Other errors are small steps from a 16-bit checkpoint, which training can reverse."""
    distances = np.sort(2 * np.abs(errors)) - np.linspace(0, 1, len(errors))
    return bool(np.abs(distances).max() * math.sqrt(len(errors)) <= MAX_KOLMOGOROV_STATISTIC)


def _has_significant_majority(is_match: NDArray[np.bool_]) -> bool:
    """Apply Chernoff's bound to the number of heads of a fair coin."""
    share = is_match.mean() if is_match.size else 0
    entropy = -sum(p * math.log2(p) for p in (share, 1 - share) if p)
    return bool(share >= MIN_MATCH_SHARE and is_match.size * (1 - entropy) >= MIN_EVIDENCE_BITS)


def _convert_master(schema: Schema, name: str, tensor: Any) -> NDArray[Any] | None:
    """Return None unless `tensor` is a well-formed parameter of at least 32 bits."""
    expected = schema.tensors.get(name)
    if expected and expected.kind is TensorKind.PARAMETER and expected.element_count:
        with contextlib.suppress(ValueError):  # the encoder names the fault
            array = np.asarray(tensor)
            if array.shape == expected.shape and array.dtype.kind == "f" and array.itemsize >= 4:
                return array
    return None
