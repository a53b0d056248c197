"""The names of a module's tensors: wrapper prefixes and ties."""

import fnmatch
from collections import defaultdict
from collections.abc import Mapping, Sequence

import torch
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.model.config import BlockConfig
from blockfed.model.schema import format_names, is_extra_state
from blockfed.site.updates.tensor_names import COMPILED_COMPONENT, WRAPPER_COMPONENTS
from blockfed.torch.tensors.quantized import is_float8_tensor, is_quantized_tensor


def get_state_tensors(model: nn.Module, with_float8: bool = False) -> dict[str, torch.Tensor]:
    """Return the parameters and persistent buffers of `model` by their state dict names.

    Quantized tensors, their unregistered scales, and extra state are omitted.
    """
    state = model.state_dict(keep_vars=True)
    tensors = {name: value for name, value in state.items() if isinstance(value, torch.Tensor)}
    registered_ids = {id(tensor) for tensor in (*model.parameters(), *model.buffers())}
    quantized_names = find_quantized_tensors(model).keys()
    layer_prefixes = tuple({name[: name.rfind(".") + 1] for name in quantized_names})
    tensors = {
        name: tensor
        for name, tensor in tensors.items()
        if not is_quantized_tensor(tensor) or (with_float8 and is_float8_tensor(tensor))
        if not is_extra_state(name)
        if id(tensor) in registered_ids or not name.startswith(layer_prefixes)
    }
    if partitioned_names := [name for name, value in tensors.items() if hasattr(value, "ds_id")]:
        raise ConfigurationError(
            f"DeepSpeed ZeRO stage 3 has partitioned {format_names(partitioned_names)}; "
            "use stage 1 or 2, or FSDP2"
        )
    # A copy into any of these would raise no error and leave the model unchanged.
    if unwritable_names := [
        name
        for name, tensor in tensors.items()
        if tensor.is_meta or id(tensor) not in registered_ids
    ]:
        raise ConfigurationError(
            f"state dict entries {format_names(unwritable_names)} are on the meta device, "
            "or are not registered parameters or buffers; load the module without offloading, and "
            "without state dict hooks that copy tensors: use FSDP2 in place of "
            "FullyShardedDataParallel, and torchao in place of torch.ao.quantization"
        )
    if sparse_names := [name for name, value in tensors.items() if value.layout != torch.strided]:
        raise ConfigurationError(
            f"tensors {format_names(sparse_names)} are sparse, which safetensors cannot store; "
            "make them dense, or register them as buffers with persistent=False"
        )
    if sharded_names := [name for name, value in tensors.items() if is_sharded_tensor(value)]:
        raise ConfigurationError(
            f"tensors {format_names(sharded_names)} are sharded (DTensor); call "
            "write_initial_model before fully_shard, and join_federation after it"
        )
    return tensors


def find_quantized_tensors(model: nn.Module) -> dict[str, torch.Tensor]:
    parameters = model.named_parameters(remove_duplicate=False)
    buffers = model.named_buffers(remove_duplicate=False)
    return {name: value for name, value in (*parameters, *buffers) if is_quantized_tensor(value)}


def is_sharded_tensor(value: object) -> bool:
    """Return whether `value` is a DTensor, without the slow import of that class."""
    return isinstance(value, torch.Tensor) and hasattr(value, "device_mesh")


def is_sharded_module(model: nn.Module) -> bool:
    return any(map(is_sharded_tensor, model.state_dict(keep_vars=True).values()))


def get_unwrapped_tensors(model: nn.Module) -> dict[str, torch.Tensor]:
    """Return the state tensors by the names that they would have without wrapper modules."""
    wrapper_paths = {
        path
        for path, module in model.named_modules(remove_duplicate=False)
        if isinstance(module, nn.DataParallel | nn.parallel.DistributedDataParallel)
        or type(module).__module__.startswith("opacus.")
    }

    def unwrap_name(name: str) -> str:
        components = name.split(".")
        return ".".join(
            component
            for index, component in enumerate(components)
            if component != COMPILED_COMPONENT
            and not (
                component in WRAPPER_COMPONENTS and ".".join(components[:index]) in wrapper_paths
            )
        )

    tensors = get_state_tensors(model, with_float8=True)
    return {unwrap_name(name): tensor for name, tensor in tensors.items()}


def find_ties(tensors: Mapping[str, torch.Tensor]) -> list[list[str]]:
    """Return each group of two or more names that refer to the same elements in memory."""
    groups = defaultdict(list)
    for name, tensor in tensors.items():
        if tensor.numel() > 0:
            groups[tensor.device, tensor.data_ptr(), tensor.numel()].append(name)
    return [names for names in groups.values() if len(names) > 1]


def find_block_name(tensor_name: str, blocks: Sequence[BlockConfig]) -> str | None:
    """Return the name of the first block with a pattern that matches `tensor_name`."""
    for block in blocks:
        if any(fnmatch.fnmatchcase(tensor_name, pattern) for pattern in block.tensors):
            return block.name
    return None
