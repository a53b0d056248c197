"""Notices any replaced parameter, buffer or submodule, without a Python call for each module."""

from collections.abc import Callable
from functools import partial

from torch import Tensor, nn

from blockfed.torch.tensors import native

TABLE_NAMES = ("_parameters", "_buffers", "_modules")


def create_tree_check(model: nn.Module) -> Callable[[], bool] | None:
    """Return a test of whether `model` has the same members, which it references.

    There is none for a `ScriptModule`, or for a tensor subclass, which may replace its values.
    """
    namespaces = list(map(vars, model.modules()))
    tables = [namespace[name] for namespace in namespaces for name in TABLE_NAMES]
    if not (native.IS_NATIVE and all(isinstance(table, dict) for table in tables)):
        return None
    members = [member for table in tables for item in table.items() for member in item]
    if any(isinstance(x, Tensor) and type(x) not in native.PLAIN_TYPES for x in members):
        return None
    return partial(native.kernels.match_members, namespaces, TABLE_NAMES, members)
