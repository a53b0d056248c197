"""The step from a chunk's old values and its accumulator to its new values."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from blockfed.codec.kernels import CODECS, Values, compute_payload_squared_norm, encode_values
from blockfed.model.codec import Encoding, Payload
from blockfed.model.config import BlockConfig
from blockfed.model.dtypes import MAX_VALUES
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind


class ChunkStep(NamedTuple):
    values: Values
    optimizer_state: Sequence[Values]
    squared_step_norm: float
    encoded_step: Payload | None = None  # its sum with the old values is `values`


def advance_chunk(
    config: BlockConfig,
    chunk: Chunk,
    old_values: Values,
    optimizer_state: Sequence[Values],
    accumulator: Values,
    total_weight: float,
    step_encoding: Encoding | None = None,  # None: the schema's
) -> ChunkStep | None:
    """Return the chunk's next state, or None if it would not be finite in the chunk's dtype.

    An empty `optimizer_state` is the initial one. No argument is modified.
    """
    with np.errstate(all="ignore"):
        mean = accumulator / np.float32(total_weight)
        if chunk.kind is TensorKind.BUFFER:
            result = ChunkStep(mean, (), 0)
        else:
            step, new_state = _compute_step(config, mean, optimizer_state)
            result = _build_chunk_step(
                step_encoding or chunk.step_encoding, old_values, step, new_state
            )
    is_finite = _is_finite_as(result.values, chunk.dtype) and all(
        _is_finite_as(values, "F32") for values in result.optimizer_state
    )
    return result if is_finite else None


def _build_chunk_step(
    encoding: Encoding, old_values: Values, step: Values, state: Sequence[Values]
) -> ChunkStep:
    values, payload = CODECS[encoding].encode_step(old_values, step)
    applied_step = payload if payload and not encoding.is_exact else encode_values(step)
    return ChunkStep(values, state, compute_payload_squared_norm(applied_step), payload)


def _compute_step(
    config: BlockConfig, delta: Values, state: Sequence[Values]
) -> tuple[Values, Sequence[Values]]:
    new_state: Sequence[NDArray[Any]]
    direction: NDArray[Any]
    first: NDArray[Any]
    second: NDArray[Any]
    match config.optimizer:
        case "none":
            direction, new_state = delta, ()
        case "nesterov":
            velocity = config.momentum * state[0] + delta if state else delta
            direction, new_state = delta + config.momentum * velocity, (velocity,)
        case "adam":  # FedAdam, which has no bias correction
            first_beta, second_beta = config.adam_betas
            first, second = state or (np.zeros_like(delta),) * 2
            first = first_beta * first + (1 - first_beta) * delta
            second = second_beta * second + (1 - second_beta) * np.square(delta)
            direction, new_state = first / (np.sqrt(second) + config.adam_epsilon), (first, second)
    return (direction * config.learning_rate).astype(np.float32, copy=False), new_state


def _is_finite_as(values: Values, dtype: str) -> bool:
    limit = MAX_VALUES[dtype]
    return -limit <= float(values.min()) and float(values.max()) <= limit
