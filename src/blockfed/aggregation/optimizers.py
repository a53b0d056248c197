"""The step from a chunk's old values and its accumulator to its new values."""

from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from blockfed.codec.kernels import CODECS, Values, add_quotients, find_largest_magnitude
from blockfed.model.codec import Encoding, Payload
from blockfed.model.config import BlockConfig
from blockfed.model.dtypes import MAX_VALUES
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind

# The lengths differ, which identifies the state that a replaced optimizer has left.
STATE_LENGTHS = {"nesterov": 1, "adam": 2}
MAX_MEAN_ROUNDING_FACTOR = 1.001  # of a float32 sum of 10,000 terms


class ChunkStep(NamedTuple):
    values: Values
    optimizer_state: Sequence[Values]
    squared_step_norm: float
    encoded_step: Payload | None = None  # its sum with the old values is `values`
    residual: Values | None = None  # what a ternary step has deferred, unless that is zero


def advance_chunk(
    config: BlockConfig,
    chunk: Chunk,
    old_values: Values,
    optimizer_state: Sequence[Values],
    accumulator: Values,
    total_weight: float,
    step_encoding: Encoding | None = None,  # None: the schema's
    residual: Values | None = None,
) -> ChunkStep | None:
    """Return the chunk's next state, or None if it would not be finite in the chunk's dtype.

    An empty `optimizer_state`, or another optimizer's, is the initial one.
    The step includes `residual` in every encoding, and only a ternary one leaves a new residual.
    If only the ternary rounding or `residual` leaves the dtype's range, the step omits that,
    because a hold keeps the residual, and would never end. No argument is modified.
    """
    compute_step = partial(
        _compute_step, config, chunk, old_values, optimizer_state, accumulator, total_weight
    )
    step = compute_step(step_encoding, residual)
    if not step and (step_encoding or chunk.step_encoding) is Encoding.TERNARY:
        step = compute_step(Encoding.FLOAT32, residual)
    if not step and residual is not None:
        step = compute_step(Encoding.FLOAT32, None)
    return step


def _compute_step(
    config: BlockConfig,
    chunk: Chunk,
    old_values: Values,
    optimizer_state: Sequence[Values],
    accumulator: Values,
    total_weight: float,
    step_encoding: Encoding | None,
    residual: Values | None,
) -> ChunkStep | None:
    state: Sequence[Values] = ()
    if chunk.kind is TensorKind.BUFFER:
        result = add_quotients(None, accumulator, total_weight)._replace(squared_norm=0)
        # Every term is within the dtype's range, so only rounding can take their mean beyond it.
        limit = MAX_VALUES[chunk.dtype]
        if limit < result.largest_magnitude <= limit * MAX_MEAN_ROUNDING_FACTOR:
            values = result.values.clip(-limit, limit)
            result = result._replace(values=values, largest_magnitude=limit)
    else:
        direction, divisor, factor = accumulator, total_weight, config.learning_rate
        if config.optimizer != "none":
            mean, divisor = add_quotients(None, accumulator, total_weight).values, 1
            direction, state = _compute_direction(config, mean, optimizer_state)
        codec = CODECS[step_encoding or chunk.step_encoding]
        is_ternary = codec.encoding is Encoding.TERNARY
        if is_ternary or residual is not None:
            direction = add_quotients(residual, direction, divisor, factor).values
            divisor = factor = 1
        result = codec.apply_step(old_values, direction, divisor, factor)
        residual = _compute_residual(direction, old_values, result.values) if is_ternary else None
    is_finite = result.largest_magnitude <= MAX_VALUES[chunk.dtype] and all(
        find_largest_magnitude(values) <= MAX_VALUES["F32"] for values in state
    )
    step = ChunkStep(result.values, state, result.squared_norm, result.payload, residual)
    return step if is_finite else None


@np.errstate(all="ignore")
def _compute_residual(step: Values, old_values: Values, new_values: Values) -> Values | None:
    """Return the part of `step` that `new_values` lack, including the rounding of their sum."""
    residual = old_values - new_values
    residual += step
    return residual if residual[0] or residual.any() else None


@np.errstate(all="ignore")
def _compute_direction(
    config: BlockConfig, delta: Values, state: Sequence[Values]
) -> tuple[NDArray[Any], Sequence[NDArray[Any]]]:
    if len(state) != STATE_LENGTHS[config.optimizer]:
        state = ()
    if config.optimizer == "nesterov":
        velocity = config.momentum * state[0] + delta if state else delta
        return delta + config.momentum * velocity, (velocity,)
    first_beta, second_beta = config.adam_betas  # FedAdam, which has no bias correction
    old_first, old_second = state or (np.zeros_like(delta),) * 2
    first = first_beta * old_first + (1 - first_beta) * delta
    second = second_beta * old_second + (1 - second_beta) * np.square(delta)
    return first / (np.sqrt(second) + config.adam_epsilon), (first, second)
