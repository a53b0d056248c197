"""Gives a module the federation's frozen base. See journal/constants.md.

What a loop does:

- A job starts: It hashes the module's base. Only tensors that differ are downloaded, cached and
  loaded, with a warning. Those that the site has cast down or quantized differ.
- Each update and load: Every rank samples each tensor. A change, as by merging an adapter for good,
  raises `blockfed.ChangedConstantError`. The rounding error of an undone merge is logged, and the
  next load removes it. In a quantized tensor, any change raises.
- `copy_progress`, and a job's end: Every rank reads the whole base, which also finds a sparse edit
  through `.data`. After an interruption or `break`, the error is logged.
"""

import logging
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

from numpy.typing import NDArray
from torch import Tensor, nn

from blockfed.model.frozen_base import matches_frozen_tensor
from blockfed.model.schema import TensorKind, format_names
from blockfed.torch.module.binding import ModelBinding, create_tie_error
from blockfed.torch.optim.weight_copies import copy_tensors
from blockfed.torch.tensors.arrays import convert_to_array, convert_to_tensor
from blockfed.torch.tensors.naming import find_quantized_tensors, find_ties
from blockfed.torch.tensors.quantized import validate_quantized_tensors

LOAD_BATCH_BYTES = 256 << 20

logger = logging.getLogger(__name__)


class ConstantNames(NamedTuple):
    checked: set[str]  # the next two, and the tensors that the site has quantized
    frozen: set[str]
    appended: set[str]  # an extension's frozen weights, which every load writes
    tables: set[str]


def load_frozen_base(
    binding: ModelBinding,
    read_tensor: Callable[[str], NDArray[Any]],
    names: Collection[str] | None = None,
) -> None:
    """Load `names`, or else each tensor whose digests do not match."""
    schema, tensors = binding.schema, binding.frozen_tensors
    if names is None:
        _validate_ties(binding)
        for name in sorted(binding.quantized_tensors.keys() & schema.frozen_base.keys()):
            arrays = {name: read_tensor(name)}
            validate_quantized_tensors(binding.model, binding.quantized_tensors, arrays)
        values = ((name, convert_to_array(tensor)) for name, tensor in tensors.items())
        names = [name for name, x in values if not matches_frozen_tensor(schema, name, x)]
        if names:
            message = "the module's constants %s differ from the federation's, which replace them"
            logger.warning(message, format_names(names))
    sources: dict[str, Tensor] = {}
    for name in sorted(tensors.keys() & names):
        sources[name] = convert_to_tensor(read_tensor(name))
        if sum(source.nbytes for source in sources.values()) >= LOAD_BATCH_BYTES:
            copy_tensors(sources, tensors, binding.model)
            sources = {}
    copy_tensors(sources, tensors, binding.model)


def list_constants(binding: ModelBinding) -> ConstantNames:
    schema, frozen = binding.schema, set(binding.frozen_tensors)
    appended = {
        name
        for name, tensor in binding.shared_tensors.items()
        if schema.tensors[name].block in schema.appended_blocks
        if schema.tensors[name].kind is TensorKind.CONSTANT and isinstance(tensor, nn.Parameter)
    }
    ids = set(map(id, binding.frozen_tensors.values()))
    quantized = {n for n, x in find_quantized_tensors(binding.model).items() if id(x) not in ids}
    return ConstantNames(frozen | appended | quantized, frozen, appended, set(schema.lookup_tables))


def _validate_ties(binding: ModelBinding) -> None:
    tensors, digests = binding.frozen_tensors, binding.schema.frozen_base
    for first_name, *other_names in find_ties(tensors):
        for name in other_names:
            is_same_view = tensors[name].stride() == tensors[first_name].stride()
            if is_same_view and digests[name] != digests[first_name]:
                raise create_tie_error(first_name, name)
