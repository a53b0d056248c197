"""Transfer formats as functions from values to decoded values, independent of `blockfed.codec`."""

import torch
from torch import Tensor

GROUP_SIZE = 128
ZERO_THRESHOLD = 0.7
MAX_GAIN = 1.5
TOP_COUNT = 4
CPU_SLICE_SIZE = 1 << 16  # stays in the cache


def quantize_ternary(groups: Tensor) -> Tensor:
    magnitudes = groups.abs()
    is_kept = (magnitudes - ZERO_THRESHOLD * magnitudes.mean(1, keepdim=True)).sign_().clamp_min_(0)
    scales = (magnitudes * is_kept).sum(1, keepdim=True) / is_kept.sum(1, keepdim=True).clamp_min(1)
    return is_kept.mul_(scales.bfloat16().float()).copysign_(groups)


def quantize_with_gain(groups: Tensor) -> Tensor:
    """Enlarge each scale until the decoded group's projection on the group is the group."""
    decoded = quantize_ternary(groups)
    gains = groups.square().sum(1, keepdim=True) / (groups * decoded).sum(1, keepdim=True)
    return decoded.mul_(gains.nan_to_num_(1).clamp_(max=MAX_GAIN)).bfloat16().float()


def keep_largest(groups: Tensor) -> Tensor:
    """Keep 3.1% of the values. This format is the control: it is known to lag."""
    indexes = groups.abs().topk(TOP_COUNT, sorted=False).indices
    return torch.zeros_like(groups).scatter_(1, indexes, groups.gather(1, indexes))


QUANTIZERS = {
    "float32": None,
    "ternary": quantize_ternary,
    "ternary+gain": quantize_with_gain,
    "top": keep_largest,
}


class Sender:
    """A site or the server. `name` is a key of `QUANTIZERS`, optionally with `+residual`."""

    def __init__(self, name: str, template: Tensor, residual_dtype: torch.dtype) -> None:
        self._quantize = QUANTIZERS[name.removesuffix("+residual")]
        self._residual = (
            torch.zeros_like(template, dtype=residual_dtype) if name.endswith("+residual") else None
        )

    def transfer_values(self, values: Tensor) -> Tensor:
        """Replace `values`, which are whole groups, with what the receiver decodes."""
        if self._quantize is None:
            return values
        size = CPU_SLICE_SIZE if values.is_cpu else len(values)
        for start in range(0, len(values), size):
            part = values[start : start + size]
            if self._residual is not None:
                part += self._residual[start : start + size].float()
            decoded = self._quantize(part.view(-1, GROUP_SIZE)).view(-1)
            if self._residual is not None:
                self._residual[start : start + size] = part - decoded
            part.copy_(decoded)
        return values
