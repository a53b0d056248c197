"""Finds the layers through which a compiled graph's inputs enter each block.

Such a layer's weight has a gradient only if that input is not zero, on any rank and in any replay.
"""

import operator
from collections.abc import Mapping
from itertools import takewhile
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, fx

PRODUCTS = (torch.nn.functional.linear, torch.conv1d, torch.conv2d, torch.conv3d)
MATRIX_PRODUCTS = (torch.matmul, torch.mm, operator.matmul, "matmul", "mm")
INPUT, UNKNOWN = object(), object()  # the sources of a value, beside the names of blocks


class DataFlow:
    def __init__(self) -> None:
        self.owners: Mapping[int, str | None] = {}  # the block of each of the model's tensors
        self.entry_weight_ids: set[int] = set()
        self.first_weight_ids: set[int] = set()  # that follow no block, or parametrize such a one
        self._sources: WeakKeyDictionary[fx.Node, set[object]] = WeakKeyDictionary()

    def record_graph(self, graph: fx.Graph) -> None:
        """Read the nodes that the compiler has added to `graph`, without running them."""
        new_nodes = list(takewhile(lambda node: node not in self._sources, reversed(graph.nodes)))
        for node in reversed(new_nodes):
            self._find_sources(node)
            if node.target not in (*PRODUCTS, *MATRIX_PRODUCTS) or len(node.args) < 2:
                continue
            sources, weight = self._find_sources(node.args[0]), _get_value(node.args[1])
            block = self.owners.get(id(weight)) if node.target in PRODUCTS else None
            if block and INPUT in sources and sources.isdisjoint({block, UNKNOWN}):
                self.entry_weight_ids.add(id(weight))
            if sources - {None} == {INPUT} and INPUT not in self._find_sources(node.args[1]):
                self.first_weight_ids |= _find_leaf_ids(node.args[1])

    def _find_sources(self, node: fx.Node) -> set[object]:
        if node not in self._sources:
            if node.op not in ("placeholder", "get_attr"):
                self._sources[node] = set().union(*map(self._find_sources, node.all_input_nodes))
            elif id(value := _get_value(node)) in self.owners:
                self._sources[node] = {self.owners[id(value)]}
            elif isinstance(value, Tensor):
                self._sources[node] = {UNKNOWN if value.requires_grad else INPUT}
            else:
                self._sources[node] = {UNKNOWN} if value is None else set()  # else a dynamic size
        return self._sources[node]


def _find_leaf_ids(root: fx.Node) -> set[int]:
    """Return the IDs of the graph's inputs from which `root` is computed."""
    nodes = [root]
    for node in nodes:
        nodes += [x for x in node.all_input_nodes if x not in nodes]
    return {id(value) for value in map(_get_value, nodes) if value is not None}


def _get_value(node: fx.Node) -> object:
    """Return the real value of a graph's input. Those of a checkpointed subgraph have none."""
    return getattr(node.meta.get("grapharg"), "example", None)
