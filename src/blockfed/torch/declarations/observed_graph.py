"""Shows by the autograd graph that an activation depends only on inputs that were observed.

A recorded call's output node lists the nodes of its arguments. Any other operation that takes a
tensor from outside the graph, such as an addend or an index, has an unobserved input.
"""

from collections.abc import Iterable, Iterator
from functools import cache
from typing import Any

from torch import nn

from blockfed.torch.declarations.arguments import is_readable

METADATA_KEY = "blockfed_observed_inputs"
SAVED_PREFIX = "_raw_saved_"
# Saved tensors that are results, or that have an edge in `next_functions`.
EDGE_NAMES = ("self", "other", "mat", "input", "weight", "bias", "result", "tensors")


def list_nodes(values: Iterable[Any]) -> list[Any]:
    return [x.grad_fn for x in values if is_readable(x) and x.grad_fn is not None]


def mark_observed(outputs: Iterable[Any], input_nodes: list[Any]) -> None:
    """Record that all inputs of `outputs`, except for `input_nodes`, were observed."""
    for node in list_nodes(outputs):
        if node not in input_nodes:
            node.metadata[METADATA_KEY] = input_nodes


def has_unobserved_input(values: Iterable[Any]) -> bool:
    nodes = list_nodes(values)
    seen_nodes = set(nodes)
    for node in nodes:
        if _is_reentrant_checkpoint(node):
            continue  # it runs without gradients, and its recomputation is recorded
        if (input_nodes := node.metadata.get(METADATA_KEY)) is None:
            input_nodes = [x for x, _ in node.next_functions]
            is_data_leaf = hasattr(node, "variable") and not isinstance(node.variable, nn.Parameter)
            if is_data_leaf or None in input_nodes or _has_saved_index(node.__class__):
                return True
        new_nodes = set(input_nodes) - seen_nodes - {None}
        seen_nodes |= new_nodes
        nodes += new_nodes
    return False


def mark_single_operand_observed(value: Any) -> bool:
    """Mark the operand of `value` that has no edge as observed, if there is exactly one."""
    nodes = [node for node, inputs in _walk_outside_calls([value]) for x in inputs if x is None]
    if len(nodes) != 1 or METADATA_KEY in nodes[0].metadata or _has_saved_index(nodes[0].__class__):
        return False
    nodes[0].metadata[METADATA_KEY] = [x for x, _ in nodes[0].next_functions if x is not None]
    return True


def find_operand_parameters(values: Iterable[Any]) -> Iterator[nn.Parameter]:
    """Yield the parameters that entered `values` outside the recorded calls, as a token does."""
    for node, _ in _walk_outside_calls(values):
        if isinstance(variable := getattr(node, "variable", None), nn.Parameter):
            yield variable


def _walk_outside_calls(values: Iterable[Any]) -> Iterator[tuple[Any, list[Any]]]:
    """Yield each node with its input nodes, skipping the interior of the recorded calls."""
    nodes = list_nodes(values)
    seen_nodes = set(nodes)
    for node in nodes:
        if (input_nodes := node.metadata.get(METADATA_KEY)) is None:
            input_nodes = [x for x, _ in node.next_functions]
        yield node, input_nodes
        new_nodes = set(input_nodes) - seen_nodes - {None}
        seen_nodes |= new_nodes
        nodes += new_nodes


def has_origin(value: Any) -> bool:
    return next(find_origins(value), None) is not None


def find_origins(value: Any) -> Iterator[object]:
    """Yield the parameters in the autograd graph of `value`, the nearest first.

    A reentrant checkpoint hides its parameters, so its node is yielded instead.
    """
    if isinstance(value, nn.Parameter) and value.requires_grad:
        yield value
    nodes = [node] if (node := getattr(value, "grad_fn", None)) else []
    seen_nodes = set(nodes)
    for node in nodes:
        if isinstance(variable := getattr(node, "variable", None), nn.Parameter):
            yield variable
        elif _is_reentrant_checkpoint(node):
            yield node
        new_nodes = {x for x, _ in node.next_functions if x is not None} - seen_nodes
        seen_nodes |= new_nodes
        nodes += new_nodes


def _is_reentrant_checkpoint(node: Any) -> bool:
    return hasattr(node, "run_function")


@cache
def _has_saved_index(node_type: type) -> bool:
    """Return whether the operation saves a tensor without an edge, such as an index or a mask."""
    names = (x.removeprefix(SAVED_PREFIX) for x in dir(node_type) if x.startswith(SAVED_PREFIX))
    return not all(name.startswith(EDGE_NAMES) for name in names)
