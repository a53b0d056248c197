"""A host copy of a module's tensors, and the arithmetic that moves progress to another base."""

import logging
import mmap
import os
import weakref
from collections import UserDict
from collections.abc import Mapping

import torch
from torch import Tensor

from blockfed.client.background import run_in_background
from blockfed.torch.tensors.arrays import synchronize_devices
from blockfed.torch.tensors.checksums import ChecksumReader, Checksums

ALIGNMENT_BYTES = 64
CHUNK_ELEMENT_COUNT = 1 << 21
CUDA_HOST_REGISTER_PORTABLE = 1  # page-locked for every device

logger = logging.getLogger(__name__)


class Snapshot:
    """One host buffer, which is reused. It is page-locked if a tensor is on a CUDA device."""

    def __init__(self) -> None:
        self.tensors: dict[str, Tensor] = {}
        self._checksums: dict[str, Checksums] = {}  # of the frozen tensors on accelerators
        self._buffer = torch.empty(0, dtype=torch.uint8, device="cpu")

    def capture_tensors(self, sources: Mapping[str, Tensor]) -> None:
        self.allocate_tensors(sources)
        self.write_tensors(sources)
        self._checksums = {
            name: ChecksumReader().compute_checksums([source])
            for name, source in sources.items()
            if not (source.is_cpu or source.requires_grad)
        }
        synchronize_devices(sources[name] for name in self._checksums)

    def allocate_tensors(self, sources: Mapping[str, Tensor]) -> None:
        """Replace `tensors` with uninitialized ones, with the shapes and dtypes of `sources`."""
        offsets, size = {}, 0
        for name, source in sources.items():
            offsets[name] = size
            size += source.nbytes + -source.nbytes % ALIGNMENT_BYTES
        self.tensors, self._checksums = {}, {}
        if size > len(self._buffer):
            devices = (source.device for source in sources.values() if source.is_cuda)
            self._buffer = self._buffer.new_empty(0)  # frees the old one first
            self._buffer = _allocate_buffer(size, next(devices, None))
        for name, source in sources.items():
            content = self._buffer[offsets[name] : offsets[name] + source.nbytes]
            self.tensors[name] = content.view(source.dtype).view(source.shape)

    def is_allocated(self, name: str, source: Tensor) -> bool:
        target = self.tensors.get(name)
        return target is not None and (target.shape, target.dtype) == (source.shape, source.dtype)

    @torch.no_grad()
    def write_tensors(self, sources: Mapping[str, Tensor]) -> None:
        synchronize_devices(sources.values())  # a step on another stream may still be writing
        for name, source in sources.items():
            self.tensors[name].copy_(source, non_blocking=source.is_cuda)
        synchronize_devices(sources.values())

    def replace_tensor(self, name: str, values: Tensor) -> None:
        self.tensors[name].copy_(values)
        self._checksums.pop(name, None)

    def is_frozen(self, name: str, live: Tensor) -> bool:
        """Return whether `live` is known to equal its copy, without moving it to the host."""
        checksums = self._checksums.get(name)
        try:
            return checksums is not None and ChecksumReader().matches_tensors(checksums, [live])
        except torch.OutOfMemoryError:
            return False


@torch.no_grad()
def add_change(start: Tensor, live: Tensor, reference: Tensor, factor: float) -> Tensor:
    """Return `start + factor * (live - reference)`, on the device of `live`, in 32 bits or more."""
    result = live.to(torch.promote_types(live.dtype, torch.float32), copy=True)
    result.sub_(reference.to(live.device).to(live.dtype))  # a load rounds the reference too
    return result.mul_(factor).add_(start.to(live.device))


@torch.no_grad()
def carry_change(
    start: Tensor, live: Tensor, snapshot: Tensor, factor: float, *outputs: Tensor
) -> None:
    """Overwrite `snapshot` and `outputs` with the result of `add_change`, in small chunks."""
    chunk_count = 1 + live.numel() // CHUNK_ELEMENT_COUNT
    chunks = (x.chunk(chunk_count) if x.ndim else [x] for x in (start, live, snapshot, *outputs))
    for start_chunk, live_chunk, *targets in zip(*chunks, strict=True):
        try:
            result = add_change(start_chunk, live_chunk, targets[0], factor)
        except torch.OutOfMemoryError:  # the earlier chunks cannot be undone
            result = add_change(start_chunk, live_chunk.cpu(), targets[0], factor)
        for target in targets:
            target.copy_(result)


class MergedTensors(UserDict[str, Tensor]):
    """Merged values in host memory.

    The first read of a deferred one computes it, and returns a temporary on the module's device. A
    load that writes each tensor as it reads it therefore needs no further transfer.
    """

    def __init__(self, tensors: Mapping[str, Tensor]) -> None:
        super().__init__(tensors)
        self.deferred: dict[str, tuple[Tensor, Tensor, float]] = {}  # `start`, `live` and `factor`
        self.failed_names: set[str] = set()  # an error has left a part of their snapshots

    def __getitem__(self, name: str) -> Tensor:
        if name not in self.deferred:
            return self.data[name]
        try:
            outputs = [torch.empty_like(self.deferred[name][1])]
        except torch.OutOfMemoryError:
            outputs = []
        self._compute_tensor(name, *outputs)
        return outputs[0] if outputs else self.data[name]

    def compute_deferred(self) -> None:
        for name in list(self.deferred):
            self._compute_tensor(name)

    def _compute_tensor(self, name: str, *outputs: Tensor) -> None:
        self.failed_names.add(name)
        start, live, factor = self.deferred.pop(name)
        carry_change(start, live, self.data[name], factor, *outputs)
        self.failed_names.remove(name)


@torch.inference_mode(False)
def _allocate_buffer(size: int, cuda_device: torch.device | None) -> Tensor:
    """`pin_memory=True` would round `size` up to a power of two."""
    if cuda_device is None:
        return torch.empty(size, dtype=torch.uint8, device="cpu")
    # A shared mapping has its pages to itself, and a fork does not make them copy-on-write.
    memory = mmap.mmap(-1, size, mmap.MAP_SHARED)
    buffer = torch.frombuffer(memory, dtype=torch.uint8)
    runtime = torch.cuda.cudart()  # type: ignore[no-untyped-call]
    address, process_id = buffer.data_ptr(), os.getpid()

    def lock_pages() -> int:
        torch.cuda.set_device(cuda_device)
        return int(runtime.cudaHostRegister(address, size, CUDA_HOST_REGISTER_PORTABLE))

    def unlock_pages(_memory: mmap.mmap) -> None:  # the argument keeps them mapped until now
        if os.getpid() == process_id:  # a forked process must not call CUDA
            runtime.cudaHostUnregister(address)

    # CUDA records an error for its thread, whose next kernel launch would raise it.
    if error_code := run_in_background(lock_pages).result():
        message = "cannot page-lock %d bytes (CUDA error %d), so snapshots will be slower"
        logger.warning(message, size, error_code)
    else:
        weakref.finalize(buffer, unlock_pages, memory).atexit = False
    return buffer
