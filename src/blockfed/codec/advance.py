"""A chunk's finalization: from the sum of its deltas to its step, its values and its state."""

from typing import NamedTuple

import numpy as np

from blockfed.codec.kernels import (
    CODECS,
    IS_NATIVE,
    AppliedStep,
    Values,
    add_quotients,
    compute_payload_squared_norm,
    find_largest_magnitude,
)
from blockfed.model.codec import Encoding, Payload

if IS_NATIVE:
    from blockfed.codec import _native, _ternary


class StepInputs(NamedTuple):
    """The step is `factor` times the direction of the mean `total / divisor`, plus `residual`."""

    base: Values
    total: Values
    divisor: float
    factor: float
    residual: Values | None
    momentum: float | None = None  # Nesterov's; None: the direction is the mean
    velocity: Values | None = None  # None: the initial one


class Advance(NamedTuple):
    step: AppliedStep
    velocity: Values | None  # with momentum
    largest_velocity: float  # its largest magnitude, or NaN
    residual: Values | None  # what a ternary step has deferred, unless that is zero


def advance_values(inputs: StepInputs, encoding: Encoding) -> Advance:
    """No input is modified. With the C extension, a lossy step takes one pass over memory."""
    if not encoding.is_exact and IS_NATIVE:
        return _advance_in_one_pass(inputs, encoding)
    return advance_in_passes(inputs, encoding)


@np.errstate(all="ignore")
def advance_in_passes(inputs: StepInputs, encoding: Encoding) -> Advance:
    """The definition of `advance` in `_advance.h`, whose arrays have the same bits."""
    base, direction, divisor, factor, residual, momentum, old_velocity = inputs
    velocity, largest_velocity = None, 0.0
    if momentum is not None:
        mean, divisor = add_quotients(None, direction, divisor).values, 1
        velocity = mean if old_velocity is None else np.float32(momentum) * old_velocity + mean
        direction = mean + np.float32(momentum) * velocity
        largest_velocity = find_largest_magnitude(velocity)
    if encoding is Encoding.TERNARY or residual is not None:
        direction = add_quotients(residual, direction, divisor, factor).values
        divisor = factor = 1
    step, residual = CODECS[encoding].apply_step(base, direction, divisor, factor), None
    if encoding is Encoding.TERNARY:  # it includes the rounding of the sum with `base`
        residual = base - step.values
        residual += direction
        residual = residual if residual[0] or residual.any() else None
    return Advance(step, velocity, largest_velocity, residual)


def _advance_in_one_pass(inputs: StepInputs, encoding: Encoding) -> Advance:
    base, total, divisor, factor, old_residual, momentum, old_velocity = inputs
    content = np.empty(encoding.get_payload_size(len(base)), np.uint8)
    values = np.empty_like(base)
    velocity = None if momentum is None else np.empty_like(base)
    residual = np.empty_like(base) if encoding is Encoding.TERNARY else None
    arrays = values, velocity, residual, base, total, old_velocity, old_residual
    arguments = content, arrays, divisor, factor, momentum or 0
    largest_value, largest_velocity, largest_residual = (
        _ternary.advance(arguments)
        if encoding is Encoding.TERNARY
        else _native.advance(arguments, encoding)
    )
    payload = Payload(encoding, len(base), content.data)
    step = AppliedStep(values, payload, compute_payload_squared_norm(payload), largest_value)
    step = CODECS[encoding].compress_step(step, base)
    return Advance(step, velocity, largest_velocity, residual if largest_residual else None)
