"""Finds the part of a tensor's change that a schedule-free optimizer's `train()` has made.

That call moves every element by the same small share of its distance to the optimizer's iterate.
The direction is that of earlier training, but the move repeats none of it.
"""

import torch
from torch import Tensor

from blockfed.torch.arrays import get_local_values
from blockfed.torch.host_copy import get_trained_tensor
from blockfed.torch.optimizers import find_iterate

MAX_SHARE = 0.3  # 1 - beta; it is 0, with rounding errors, after a following `eval()`
SHARE_TOLERANCE = 1e-3  # relative


@torch.no_grad()
def remove_mode_switch(live: Tensor, loaded: Tensor) -> Tensor:
    """Return `live`, with the `loaded` value in each element that only the switch has changed."""
    if (iterate := find_iterate(get_trained_tensor(live))) is None or not live.numel():
        return live
    loaded, iterate = loaded.to(live), get_local_values(iterate).to(live.device).flatten()
    # Under FSDP2, only the first shard's iterate is known.
    start, current = (x.flatten()[: len(iterate)].float() for x in (loaded, live))
    change, distance = current - start, iterate - start
    share = float((change / distance).where(distance != 0, torch.nan).nanmedian())
    if not abs(share) <= MAX_SHARE:
        return live
    rounding = 2 * torch.finfo(live.dtype).eps * (start.abs() + iterate.abs())
    is_switch = (change - share * distance).abs() <= rounding + SHARE_TOLERANCE * change.abs()
    if len(iterate) < live.numel():
        return loaded if is_switch.all() else live
    return loaded.where(is_switch.view(live.shape), live)
