"""The lookup tables of a module."""

import logging
from collections.abc import Mapping

import torch
from torch import nn

from blockfed.model.lookup_tables import (
    IndexSource,
    LookupTables,
    detect_tables,
    infer_index_source,
    select_large_tables,
)
from blockfed.model.schema import TensorKind, format_names
from blockfed.torch.module.binding import ModelBinding

POINTER_NAMES = ("ptr", "pointer", "cursor", "write_index")

logger = logging.getLogger(__name__)


def classify_tables(model: nn.Module, tensors: Mapping[str, torch.Tensor]) -> LookupTables:
    """Return the tables of any size. Names decide only where the module's type does not."""
    linear_names = _select_by_module_type(model, tensors, nn.Linear)
    tables = {
        name: source
        for name, source in detect_tables({n: t.shape for n, t in tensors.items()}, {}).items()
        if name not in linear_names
        and not (source is IndexSource.EXAMPLE and isinstance(tensors[name], nn.Parameter))
    }
    for name in _select_by_module_type(model, tensors, nn.Embedding, nn.EmbeddingBag):
        tables[name] = infer_index_source(name)
    tables |= {name: IndexSource.EXAMPLE for name in tensors if _is_ring_buffer(name, tensors)}
    return dict(sorted(tables.items()))


def find_shared_tables(binding: ModelBinding) -> set[str]:
    """Return the shared tables of a site's module. Warns of unfrozen and unlisted ones."""
    schema, tables = binding.schema, classify_tables(binding.model, binding.shared_tensors)
    tensors = binding.shared_tensors | binding.frozen_tensors
    listed_names = schema.lookup_tables.keys() & tensors.keys()  # as an output layer
    constants = [
        x for x in tables.keys() | listed_names if schema.tensors[x].kind is TensorKind.CONSTANT
    ]
    if names := [name for name in constants if tensors[name].requires_grad]:
        logger.warning(
            "lookup tables %s are constants: their changes are not sent, and each version restores "
            "them. Freeze them with requires_grad_(False)",
            format_names(names),
        )
    tables = select_large_tables(tables, {name: schema.tensors[name].shape for name in tables})
    unlisted_names = tables.keys() - schema.lookup_tables.keys()
    if names := [name for name in unlisted_names if tables[name] is IndexSource.DATA]:
        logger.warning(
            "the federation does not list the lookup tables %s; their modality has an "
            "example threshold only if the operator has set modalities.NAME.has_tokens",
            format_names(names),
        )
    return set(tables)


def _select_by_module_type(
    model: nn.Module, tensors: Mapping[str, torch.Tensor], *types: type[nn.Module]
) -> set[str]:
    """Return the keys of `tensors` that belong to a module of `types`, or are tied to one."""
    script_names = [module_type.__name__ for module_type in types]
    addresses = {
        _get_address(tensor)
        for module in model.modules()
        if isinstance(module, types) or getattr(module, "original_name", None) in script_names
        for tensor in module.parameters()  # includes those of a parametrization
    }
    return {name for name, tensor in tensors.items() if _get_address(tensor) in addresses}


def _is_ring_buffer(name: str, tensors: Mapping[str, torch.Tensor]) -> bool:
    """Return whether `name` is a matrix with a write pointer, as a queue of features has."""
    if isinstance(tensors[name], nn.Parameter):
        return False
    prefix = name.removesuffix(name.rpartition(".")[2])
    pointers = (
        tensors.get(stem + suffix) for stem in (f"{name}_", prefix) for suffix in POINTER_NAMES
    )
    is_matrix = tensors[name].ndim > 1 and tensors[name].is_floating_point()
    return is_matrix and any(pointer is not None and pointer.numel() == 1 for pointer in pointers)


def _get_address(tensor: torch.Tensor) -> tuple[torch.device, int, int]:
    return tensor.device, tensor.data_ptr(), tensor.numel()
