"""Finds the part of a tensor's change that a schedule-free optimizer's `train()` has made.

That call moves every element by the same share of its distance to the optimizer's iterate.
The direction is that of earlier training, but the move repeats none of it.
"""

import functools

import torch
from torch import Tensor

from blockfed.torch.arrays import get_local_values
from blockfed.torch.host_copy import get_trained_tensor
from blockfed.torch.optimizers import IterateMode, find_iterate, find_iterate_modes

MAX_UNCONFIRMED_SHARE = 0.3  # after two opposite switches, or if the momentum is unknown
MEDIAN_TOLERANCE = 0.05  # relative; in 16 bits, the median share is inexact
SHARE_TOLERANCE = 1e-3  # relative


class ModeSwitchFilter:
    """Valid until an optimizer's mode changes."""

    @functools.cached_property
    def _modes(self) -> dict[int, IterateMode]:
        return find_iterate_modes()

    @torch.no_grad()
    def remove_switch(self, live: Tensor, loaded: Tensor, is_in_step: bool = False) -> Tensor:
        """Return `live`, with the `loaded` value in each element that only a switch has changed.

        `is_in_step` tells that the optimizer of `live` has started a step.
        """
        parameter = get_trained_tensor(live)
        if (iterate := find_iterate(parameter)) is None or not live.numel():
            return live
        loaded, iterate = loaded.to(live), get_local_values(iterate).to(live.device).flatten()
        # Under FSDP2, only the first shard's iterate is known.
        start, current = (x.flatten()[: len(iterate)].float() for x in (loaded, live))
        mode, edited = self._modes.get(id(parameter)), live
        rounding = 2 * torch.finfo(live.dtype).eps * (start.abs() + iterate.abs())
        if mode and mode.is_wrapped and is_in_step and parameter.grad is not None:
            # The wrapper has exchanged the average and the iterate, for its base optimizer's step.
            candidates = iterate.float(), current.lerp(iterate.float(), mode.momentum)
            weights = min(candidates, key=lambda values: float((values - start).norm()))
            tolerance = (rounding + 2 * torch.finfo(live.dtype).eps * current.abs()) / mode.momentum
            is_switch = (weights - start).abs() <= tolerance
            if len(iterate) == live.numel():
                edited = weights.view(live.shape).to(live)
        else:
            change, distance = current - start, iterate - start
            if (share := _measure_share(change, distance, mode)) is None:
                return live
            tolerance = rounding + SHARE_TOLERANCE * change.abs()
            is_switch = (change - share * distance).abs() <= tolerance
        if len(iterate) < live.numel():
            return loaded if is_switch.all() else live
        return loaded.where(is_switch.view(live.shape), edited)


def _measure_share(change: Tensor, distance: Tensor, mode: IterateMode | None) -> float | None:
    """Return None unless the share is small, or that of the switch to the current `mode`."""
    share = float((change / distance).where(distance != 0, torch.nan).nanmedian())
    if abs(share) <= MAX_UNCONFIRMED_SHARE:
        return share
    if mode is None:
        return None
    expected = 1 - mode.momentum if mode.is_training else 1 - 1 / mode.momentum
    return expected if abs(share - expected) <= MEDIAN_TOLERANCE * abs(expected) else None
