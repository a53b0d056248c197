"""The names of a module's tensors: wrapper prefixes and ties."""

import fnmatch
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

import torch
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.model.config import BlockConfig
from blockfed.model.schema import format_names

COMPILED_COMPONENT = "_orig_mod"  # added by torch.compile
PARALLEL_COMPONENT = "module"  # added by DataParallel and DistributedDataParallel
OPACUS_COMPONENT = "_module"  # added by GradSampleModule
WRAPPER_COMPONENTS = (COMPILED_COMPONENT, PARALLEL_COMPONENT, OPACUS_COMPONENT)


def get_state_tensors(model: nn.Module) -> dict[str, torch.Tensor]:
    """Return the parameters and persistent buffers of `model` by their state dict names."""
    state = model.state_dict(keep_vars=True)
    tensors = {name: value for name, value in state.items() if isinstance(value, torch.Tensor)}
    registered_ids = {id(tensor) for tensor in (*model.parameters(), *model.buffers())}
    # A copy into any of these would raise no error and leave the model unchanged.
    if unwritable_names := [
        name
        for name, tensor in tensors.items()
        if tensor.is_meta or id(tensor) not in registered_ids
    ]:
        raise ConfigurationError(
            f"state dict entries {format_names(unwritable_names)} are on the meta device, "
            "or are not registered parameters or buffers"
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

    return {unwrap_name(name): tensor for name, tensor in get_state_tensors(model).items()}


def normalize_name(name: str) -> str:
    """Return `name` without the components that a wrapper module may have added."""
    *path, attribute = name.split(".")
    path = [part for part in path if part not in WRAPPER_COMPONENTS]
    return ".".join([*path, attribute])


def match_names(schema_names: Iterable[str], model_names: Collection[str]) -> dict[str, str]:
    """Return the model's name for each of `schema_names` that it has, ignoring wrapper prefixes.

    A submodule may really be called `module`, so several names can have one normal form. A
    wrapper lengthens those equally, which leaves their order by length the same on both sides.
    """
    model_groups = _group_by_normal_form(model_names)
    matches: dict[str, str] = {}
    for normal_form, schema_group in _group_by_normal_form(schema_names).items():
        model_group = model_groups.get(normal_form, [])
        if len(model_group) == len(schema_group):
            matches.update(zip(schema_group, model_group, strict=True))
        else:
            matches.update({name: name for name in schema_group if name in model_names})
    return matches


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


def _group_by_normal_form(names: Iterable[str]) -> dict[str, list[str]]:
    groups = defaultdict(list)
    for name in sorted(names, key=lambda name: (len(name), name)):
        groups[normalize_name(name)].append(name)
    return groups
