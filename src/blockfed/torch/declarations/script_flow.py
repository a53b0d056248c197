"""Finds which arguments of a TorchScript module reach each block, whose calls no hook sees."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

from torch import ScriptMethod, Tensor, jit, nn

from blockfed.torch.declarations.arguments import flatten_values

PRODUCTS = {"aten::linear", "aten::_convolution", "aten::conv1d", "aten::conv2d", "aten::conv3d"}
# Not `aten::embedding`: a table with a fixed index is a learned vector, such as a modality token.
LAYERS = PRODUCTS | {"aten::matmul", "aten::addmm", "aten::mm", "aten::lstm", "aten::gru"}
SHAPE_READS = {"aten::size", "aten::dim", "aten::len", "prim::device", "prim::dtype"}
UNKNOWN = -1  # a source beside the indexes of arguments and the names of blocks

Sources = set[int | str | None]  # None is a buffer that is in no block


@dataclass
class ScriptCalls:
    """The calls of one module in a round. An argument, or an entry of one, has an index."""

    module: nn.Module
    call_count: int = 0
    fixed_indexes: set[int] = field(default_factory=set)  # of a placeholder in some call
    data_indexes: set[int] = field(default_factory=set)  # of other values in some call
    activation_indexes: set[int] = field(default_factory=set)  # that required a gradient

    def index_arguments(self, args: Any, kwargs: Any) -> dict[int, Any]:
        """Omit options, such as a temperature."""
        forward: Any = self.module.forward
        names = [argument.name for argument in forward.schema.arguments[1:]]
        values = dict(zip(names, args, strict=False)) | kwargs
        arguments = {
            index: values[name]
            for index, name in enumerate(names)
            if not isinstance(values.get(name), int | float | str | None)
        }
        if not any(isinstance(value, dict) for value in arguments.values()):
            return arguments
        for (index, key), entry_index in self.entry_indexes.items():
            if key in (entries := values.get(names[index], {})):
                arguments[entry_index] = entries[key]
            arguments.pop(index, None)
        return arguments

    @cached_property
    def entry_indexes(self) -> dict[tuple[int, object], int]:
        """By argument and key. They follow the indexes of the arguments."""
        graph: Any = self.module.inlined_graph
        _, *arguments = graph.inputs()
        entries = dict.fromkeys(entry for entry, _ in _list_entry_reads(arguments))
        return {entry: index for index, entry in enumerate(entries, len(arguments))}


class ScriptFlow:
    """`owners` has the block of each tensor by ID. The order of operations is ignored."""

    def __init__(self, calls: ScriptCalls, owners: Mapping[int, str | None]) -> None:
        self.input_blocks: set[str] = set()  # with a layer that an argument reaches
        self.data_blocks: set[str] = set()  # combined with anything but a placeholder
        self.data_weight_ids: set[int] = set()  # of the entry layers that read data
        self.first_weight_ids: set[int] = set()  # as in `DataFlow`
        graph: Any = calls.module.inlined_graph
        nodes, (root, *arguments) = list(_walk_nodes(graph)), graph.inputs()
        self._attributes: dict[int, Any] = {root.unique(): calls.module}  # by value ID
        self._sources: dict[int, Sources] = defaultdict(set)  # likewise
        values = [*enumerate(arguments)]
        values += [(calls.entry_indexes[entry], x) for entry, x in _list_entry_reads(arguments)]
        sources: dict[int, Sources] = {x: {x} for x in calls.fixed_indexes | calls.data_indexes}
        sources |= {index: {UNKNOWN} for index in calls.activation_indexes}
        # The reads of one entry share a set, because the module may write to that tensor.
        self._sources |= {value.unique(): sources[x] for x, value in values if x in sources}
        self._resolve_attributes(nodes, owners)
        self._propagate_sources(nodes)
        for node in nodes:
            self._record_node(node, calls.data_indexes, owners)

    def _resolve_attributes(self, nodes: list[Any], owners: Mapping[int, str | None]) -> None:
        for node in (node for node in nodes if node.kind() == "prim::GetAttr"):
            parent, key = self._attributes.get(node.input().unique()), node.output().unique()
            self._attributes[key] = value = getattr(parent, node.s("name"), None)
            if isinstance(value, nn.Module):
                self._sources[key] = {owners.get(id(x), UNKNOWN) for x in value.parameters()}
            elif parent is None:
                self._sources[key] = {UNKNOWN}
            else:  # a recurrent layer has a list of its weights
                tensors = (x for x in flatten_values(value) if isinstance(x, Tensor))
                self._sources[key] = {owners.get(id(x), UNKNOWN) for x in tensors}

    def _propagate_sources(self, nodes: list[Any]) -> None:
        edges = [edge for node in nodes for edge in _list_edges(node)]
        has_changed = True
        while has_changed:
            has_changed = False
            for source, target in edges:
                has_changed |= not self._sources[source] <= self._sources[target]
                self._sources[target] |= self._sources[source]

    def _record_node(self, node: Any, data: set[int], owners: Mapping[int, str | None]) -> None:
        keys = [value.unique() for value in node.inputs()]
        operands = [self._sources[key] for key in keys]
        indexes = {x for sources in operands for x in sources if isinstance(x, int)}
        weights = (sources for sources in operands if sources.isdisjoint(indexes))
        blocks = {x for sources in weights for x in sources if isinstance(x, str)}
        if UNKNOWN in indexes or indexes & data:
            self.data_blocks |= blocks
        if indexes and node.kind() in LAYERS:
            self.input_blocks |= blocks
            if operands[0] & indexes and operands[0] <= indexes - {UNKNOWN} | {None}:
                values = (x for x in node.inputs() if self._sources[x.unique()].isdisjoint(indexes))
                self.first_weight_ids |= self._find_leaf_ids(list(values))
        if node.kind() not in PRODUCTS:
            return
        block = owners.get(weight_id := id(self._attributes.get(keys[1])))
        if block and operands[0] & data and operands[0].isdisjoint({block, UNKNOWN}):
            self.data_weight_ids.add(weight_id)

    def _find_leaf_ids(self, values: list[Any]) -> set[int]:
        """Return the IDs of the module's attributes from which `values` are computed."""
        keys = {value.unique() for value in values}
        for value in values:
            inputs = [x for x in value.node().inputs() if x.unique() not in keys]
            values += inputs
            keys |= {x.unique() for x in inputs}
        return {id(x) for key in keys for x in flatten_values(self._attributes.get(key))}


def has_script_forward(module: nn.Module) -> bool:
    """A subclass of `ScriptModule` may have a `forward` in Python, and then has no graph."""
    return isinstance(module, jit.ScriptModule) and isinstance(module.forward, ScriptMethod)


def _list_entry_reads(arguments: list[Any]) -> Iterator[tuple[tuple[int, object], Any]]:
    """Yield an argument's index, a key and its value, for dictionaries with only constant keys."""
    for index, argument in enumerate(arguments):
        nodes = [use.user for use in argument.uses() if use.user.kind() != "aten::__contains__"]
        if argument.type().kind() == "DictType" and all(
            node.kind() == "aten::__getitem__"
            and node.inputsAt(1).node().kind() == "prim::Constant"
            for node in nodes
        ):
            yield from (((index, node.inputsAt(1).toIValue()), node.output()) for node in nodes)


def _walk_nodes(graph: Any) -> Iterator[Any]:
    for node in graph.nodes():
        yield node
        for body in node.blocks():
            yield from _walk_nodes(body)


def _list_edges(node: Any) -> list[tuple[int, int]]:
    """Return the pairs of value IDs between which `node` can copy values."""
    if node.kind() == "prim::GetAttr" or node.kind() in SHAPE_READS:
        return []
    sources, targets = list(node.inputs()), list(node.outputs())
    for body in node.blocks():  # of a branch or a loop
        sources += body.outputs()
        targets += body.inputs()
    edges = [(source, target) for source in sources for target in targets]
    if "(a" in node.schema() and sources:  # it writes its first input, or returns a view of it
        edges += [(source, sources[0]) for source in (*sources, *targets)]
    return [(source.unique(), target.unique()) for source, target in edges]
