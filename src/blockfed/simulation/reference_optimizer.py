"""The reference's server optimizers, in float64, with a bound on the servers' float32 error."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

ROUNDOFF = 8 * 2.0**-24  # of the few float32 operations that compute one array


class ReferenceOptimizer:
    """The state of one chunk. Each `*_error` bounds its difference from the servers' state."""

    def __init__(self, settings: Mapping[str, Any]) -> None:
        self._settings = settings
        self._first: Array | float = 0.0  # Nesterov's velocity, or Adam's first moment
        self._first_error: Array | float = 0.0
        self._root: Array | float = 0.0  # of Adam's second moment
        self._root_error: Array | float = 0.0

    def add_round(self, mean: Array, mean_error: Array) -> tuple[Array, Array]:
        """Return the step for `mean`, and its tolerance."""
        if not (settings := self._settings):
            return mean, mean_error
        mean_error = mean_error + ROUNDOFF * np.abs(mean)
        if settings["optimizer"] == "nesterov":
            first, first_error = self._advance_first(settings["momentum"], mean, mean_error)
            direction = mean + settings["momentum"] * first
            error = mean_error + settings["momentum"] * first_error
        else:
            first_beta, second_beta = settings["adam_betas"]
            share = 1 - first_beta
            first, first_error = self._advance_first(first_beta, share * mean, share * mean_error)
            # The root is a Euclidean norm of the means, so the same norm bounds its error.
            old_share, share = np.sqrt(second_beta), np.sqrt(1 - second_beta)
            self._root = np.hypot(old_share * self._root, share * mean)
            self._root_error = np.hypot(old_share * self._root_error, share * mean_error)
            self._root_error += ROUNDOFF * self._root
            direction = first / (self._root + settings["adam_epsilon"])
            min_divisor = np.maximum(self._root - self._root_error, 0) + settings["adam_epsilon"]
            error = (first_error + np.abs(direction) * self._root_error) / min_divisor
        rate = settings["learning_rate"]
        return rate * direction, rate * (error + ROUNDOFF * np.abs(direction))

    def _advance_first(self, decay: float, term: Array, term_error: Array) -> tuple[Array, Array]:
        error = decay * (self._first_error + ROUNDOFF * np.abs(self._first)) + term_error
        self._first, self._first_error = decay * self._first + term, error
        return self._first, error
