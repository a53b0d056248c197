"""The step from a chunk's old values and its accumulator to its new values."""

from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from blockfed.codec.advance import StepInputs, advance_values
from blockfed.codec.kernels import Values, add_quotients, find_largest_magnitude
from blockfed.model.codec import Encoding, Payload
from blockfed.model.config import BlockConfig
from blockfed.model.dtypes import MAX_VALUES
from blockfed.model.layout import Chunk
from blockfed.model.schema import TensorKind

# The lengths differ, which identifies the state that a replaced optimizer has left.
STATE_LENGTHS = {"none": 0, "nesterov": 1, "adam": 2}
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
    limit = MAX_VALUES[chunk.dtype]
    if chunk.kind is TensorKind.BUFFER:
        mean, _, _, largest = add_quotients(None, accumulator, total_weight)
        # Every term is within the dtype's range, so only rounding can take their mean beyond it.
        if not largest <= limit * MAX_MEAN_ROUNDING_FACTOR:
            return None
        return ChunkStep(
            mean.clip(-limit, limit) if largest > limit else mean, (), 0, None, residual
        )
    inputs = StepInputs(old_values, accumulator, total_weight, config.learning_rate, residual)
    state: Sequence[Values] = ()
    old_state = optimizer_state if len(optimizer_state) == STATE_LENGTHS[config.optimizer] else ()
    if config.optimizer == "nesterov":
        inputs = inputs._replace(momentum=config.momentum, velocity=next(iter(old_state), None))
    elif config.optimizer == "adam":
        mean = add_quotients(None, accumulator, total_weight).values
        direction, state = _compute_adam_direction(config, mean, old_state)
        inputs = inputs._replace(total=direction, divisor=1)
    step, velocity, largest_velocity, residual = advance_values(
        inputs, step_encoding or chunk.step_encoding
    )
    magnitudes = largest_velocity, *map(find_largest_magnitude, state)
    if not (step.largest_magnitude <= limit and all(m <= MAX_VALUES["F32"] for m in magnitudes)):
        return None
    state = state if velocity is None else (velocity,)
    return ChunkStep(step.values, state, step.squared_norm, step.payload, residual)


@np.errstate(all="ignore")
def _compute_adam_direction(
    config: BlockConfig, delta: Values, state: Sequence[Values]
) -> tuple[NDArray[Any], Sequence[NDArray[Any]]]:
    first_beta, second_beta = config.adam_betas  # FedAdam, which has no bias correction
    old_first, old_second = state or (np.zeros_like(delta),) * 2
    first = first_beta * old_first + (1 - first_beta) * delta
    second = second_beta * old_second + (1 - second_beta) * np.square(delta)
    return first / (np.sqrt(second) + config.adam_epsilon), (first, second)
