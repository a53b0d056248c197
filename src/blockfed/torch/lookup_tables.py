"""The lookup tables of a module, and whether their indexes depend on its inputs."""

import copy
import logging
import operator
from collections.abc import Iterator, Mapping

import torch
from torch import fx, nn

from blockfed.model.lookup_tables import (
    IndexSource,
    LookupTables,
    infer_index_source,
    is_memory_bank,
)
from blockfed.model.schema import TensorKind, format_names
from blockfed.torch.binding import ModelBinding

TABLE_TYPES = (nn.Embedding, nn.EmbeddingBag)
# Attributes and methods of a tensor whose results do not depend on its values.
METADATA_ACCESSORS = {"shape", "size", "dim", "ndim", "device", "dtype"}
POINTER_NAMES = ("ptr", "pointer", "cursor", "write_index")

logger = logging.getLogger(__name__)


def find_table_names(model: nn.Module, tensors: Mapping[str, torch.Tensor]) -> set[str]:
    """Return the keys of `tensors` that are a lookup table of `model`, or are tied to one."""
    addresses = {
        _get_address(tensor) for module in model.modules() for tensor in _list_tables(module)
    }
    table_names = {name for name, tensor in tensors.items() if _get_address(tensor) in addresses}
    return table_names | _find_memory_banks(tensors).keys()


def find_shared_tables(binding: ModelBinding) -> set[str]:
    """Return the shared tables of a site's module. Warns of unfrozen and unlisted ones."""
    schema, table_names = binding.schema, find_table_names(binding.model, binding.shared_tensors)
    constants = [name for name in table_names if schema.tensors[name].kind is TensorKind.CONSTANT]
    if names := [name for name in constants if binding.tensors[name].requires_grad]:
        logger.warning(
            "lookup tables %s are constants: their changes are not sent, and each version restores "
            "them. Freeze them with requires_grad_(False)",
            format_names(names),
        )
    unlisted_names = table_names - schema.lookup_tables.keys()
    if names := [name for name in unlisted_names if infer_index_source(name) is IndexSource.DATA]:
        logger.warning(
            "the federation does not list the lookup tables %s; the blocks that read them have an "
            "example threshold only if the operator has set min_examples.BLOCK",
            format_names(names),
        )
    return table_names


def classify_tables(model: nn.Module, tensors: Mapping[str, torch.Tensor]) -> LookupTables:
    """Return the index source of each table in `tensors`. An unknown source counts as DATA."""
    position_addresses = {
        _get_address(tensor)
        for parent in model.modules()
        for module in _find_position_tables(parent)
        for tensor in _list_tables(module)
    }
    return {
        name: IndexSource.POSITION
        if _get_address(tensors[name]) in position_addresses
        else infer_index_source(name)
        for name in sorted(find_table_names(model, tensors))
    } | _find_memory_banks(tensors)


def _find_memory_banks(tensors: Mapping[str, torch.Tensor]) -> LookupTables:
    return {
        name: IndexSource.EXAMPLE
        for name, tensor in tensors.items()
        if not isinstance(tensor, nn.Parameter)
        and (is_memory_bank(name, tuple(tensor.shape)) or _is_ring_buffer(name, tensors))
    }


def _is_ring_buffer(name: str, tensors: Mapping[str, torch.Tensor]) -> bool:
    """Return whether `name` is a matrix with a write pointer, as a queue of features has."""
    prefix = name.removesuffix(name.rpartition(".")[2])
    pointers = (
        tensors.get(stem + suffix) for stem in (f"{name}_", prefix) for suffix in POINTER_NAMES
    )
    is_matrix = tensors[name].ndim > 1 and tensors[name].is_floating_point()
    return is_matrix and any(pointer is not None and pointer.numel() == 1 for pointer in pointers)


def _get_address(tensor: torch.Tensor) -> tuple[torch.device, int, int]:
    return tensor.device, tensor.data_ptr(), tensor.numel()


def _is_table(module: nn.Module) -> bool:
    if isinstance(module, torch.jit.ScriptModule):
        return module.original_name in {table_type.__name__ for table_type in TABLE_TYPES}
    return isinstance(module, TABLE_TYPES)


def _list_tables(module: nn.Module) -> Iterator[torch.Tensor]:
    if _is_table(module):
        yield from module.parameters()  # includes those of a parametrization
    # PEFT's low-rank factor of an embedding has one column for each token.
    if isinstance(factors := getattr(module, "lora_embedding_A", None), nn.Module):
        yield from factors.parameters()


class _ShallowTracer(fx.Tracer):
    """Records the calls of one `forward`, without running any submodule or changing a buffer."""

    proxy_buffer_attributes = True

    def is_leaf_module(self, m: nn.Module, module_qualified_name: str) -> bool:
        return True


def _find_position_tables(parent: nn.Module) -> list[nn.Module]:
    """Return the child tables that `parent.forward` indexes without reading an input's values."""
    tables = {name: child for name, child in parent.named_children() if _is_table(child)}
    if not tables:
        return []
    # `forward` may assign symbolic values to attributes and buffers.
    traced_module = object.__new__(type(parent))
    vars(traced_module).update(
        (key, copy.copy(value) if isinstance(value, dict | list | set) else value)
        for key, value in vars(parent).items()
    )
    try:
        graph = _ShallowTracer().trace(traced_module)
    except Exception:  # arbitrary code runs on symbolic values, so any error can occur
        return []
    data_nodes: set[fx.Node] = set()
    for node in graph.nodes:
        accessor = node.args[1] if node.target is getattr else node.target
        is_metadata = node.op != "call_module" and accessor in METADATA_ACCESSORS
        has_data_input = not data_nodes.isdisjoint(node.all_input_nodes)
        if node.op == "placeholder" or (has_data_input and not is_metadata):
            data_nodes.add(node)

    uses = [node for node in graph.nodes if node.op in ("call_module", "get_attr")]
    used_names = {str(node.target).partition(".")[0] for node in uses}
    data_names = {
        str(node.target).partition(".")[0]
        for node in uses
        if node in data_nodes or (node.op == "get_attr" and _is_indexed_by(node, data_nodes))
    }
    return [table for name, table in tables.items() if name in used_names - data_names]


def _is_indexed_by(weight: fx.Node, data_nodes: set[fx.Node]) -> bool:
    """Return whether `weight`, or a value derived from it, meets data other than in a sum."""
    return any(
        user.target is not operator.add if user in data_nodes else _is_indexed_by(user, data_nodes)
        for user in weight.users
    )
