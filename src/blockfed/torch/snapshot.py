"""A host copy of a module's tensors, and the arithmetic that moves progress to another base."""

import weakref
from collections.abc import Iterable, Mapping

import torch
from torch import Tensor

from blockfed.model.schema import TensorKind
from blockfed.torch.binding import ModelBinding

ALIGNMENT_BYTES = 64


class Snapshot:
    """One host buffer, which is reused. It is page-locked if a tensor is on a CUDA device."""

    def __init__(self) -> None:
        self.tensors: dict[str, Tensor] = {}
        self._buffer = torch.empty(0, dtype=torch.uint8, device="cpu")

    @torch.no_grad()
    def capture_tensors(self, sources: Mapping[str, Tensor]) -> None:
        offsets, size = {}, 0
        for name, source in sources.items():
            offsets[name] = size
            size += source.nbytes + -source.nbytes % ALIGNMENT_BYTES
        devices = {source.device for source in sources.values() if source.is_cuda}
        self.tensors = {}
        if size > len(self._buffer):
            self._buffer = self._buffer.new_empty(0)  # frees the old one first
            self._buffer = _allocate_buffer(size, is_pinned=bool(devices))
        for name, source in sources.items():
            content = self._buffer[offsets[name] : offsets[name] + source.nbytes]
            self.tensors[name] = content.view(source.dtype).view(source.shape)
            self.tensors[name].copy_(source, non_blocking=source.is_cuda)
        for device in devices:
            torch.cuda.synchronize(device)


def select_tensors(
    binding: ModelBinding, blocks: Iterable[str], *kinds: TensorKind
) -> dict[str, Tensor]:
    schema_tensors = binding.schema.tensors
    tensors = binding.get_tensors(binding.shared_blocks.intersection(blocks))
    return {name: value for name, value in tensors.items() if schema_tensors[name].kind in kinds}


@torch.no_grad()
def add_change(start: Tensor, live: Tensor, reference: Tensor, factor: float) -> Tensor:
    """Return `start + factor * (live - reference)`, on the device of `live`, in 32 bits or more."""
    result = live.to(torch.promote_types(live.dtype, torch.float32), copy=True)
    result.sub_(reference.to(live.device).to(live.dtype))  # a load rounds the reference too
    return result.mul_(factor).add_(start.to(live.device))


def _allocate_buffer(size: int, is_pinned: bool) -> Tensor:
    """`pin_memory=True` would round `size` up to a power of two."""
    with torch.inference_mode(False):
        buffer = torch.empty(size, dtype=torch.uint8, device="cpu")
    if is_pinned:
        runtime = torch.cuda.cudart()  # type: ignore[no-untyped-call]
        portable_flag = 1  # page-locked for every device
        torch.cuda.check_error(runtime.cudaHostRegister(buffer.data_ptr(), size, portable_flag))
        # The alias keeps the memory allocated until it is unregistered.
        alias = buffer.detach()
        finalizer = weakref.finalize(buffer, lambda: runtime.cudaHostUnregister(alias.data_ptr()))
        finalizer.atexit = False
    return buffer
