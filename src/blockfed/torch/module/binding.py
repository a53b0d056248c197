"""The correspondence between a module's tensors and a federation's schema."""

from collections import ChainMap, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, MutableMapping
from typing import Any

import torch
from numpy.typing import NDArray
from torch import nn

from blockfed.errors import ConfigurationError
from blockfed.model.dtypes import FLOAT8_NAMES, TRAINABLE_DTYPES
from blockfed.model.lookup_tables import METADATA_KEY
from blockfed.model.schema import Schema, TensorKind, format_names, validate_tie
from blockfed.site.updates.rounding import is_accumulated_rounding
from blockfed.site.updates.tensor_names import match_names, normalize_name
from blockfed.storage.overlaps import find_overlaps
from blockfed.torch.optim.weight_copies import copy_tensors
from blockfed.torch.tensors.arrays import convert_to_array, convert_to_tensor
from blockfed.torch.tensors.buffers import recompute_buffers
from blockfed.torch.tensors.naming import (
    find_block_name,
    find_quantized_tensors,
    find_ties,
    get_state_tensors,
)
from blockfed.torch.tensors.quantized import is_float8_tensor, validate_quantized_tensors

TRAINED_KINDS = (TensorKind.PARAMETER, TensorKind.BUFFER)
PRUNED_SUFFIX = "_orig"  # `torch.nn.utils.prune` appends it to the unmasked parameter's name

Arrays = Mapping[str, NDArray[Any]]


class ModelMismatchError(ConfigurationError):
    """A module differs from the federation's model. The module was not modified."""

    def __init__(
        self, missing: Collection[str], unexpected: Collection[str], conflicts: Collection[str]
    ) -> None:
        super().__init__(missing, unexpected, conflicts)
        self.missing = sorted(missing)
        self.unexpected = sorted(unexpected)
        self.conflicts = sorted(conflicts)

    def __str__(self) -> str:
        faults = {
            "missing": self.missing,
            "unexpected": self.unexpected,
            "incompatible": self.conflicts,
        }
        details = (f"{label}: {format_names(names)}" for label, names in faults.items() if names)
        summary = f"the module does not match the federation's model; {'; '.join(details)}"
        if match_names([name + PRUNED_SUFFIX for name in self.missing], self.unexpected):
            return (
                f"{summary}. If pruning has renamed those parameters, call "
                "torch.nn.utils.prune.remove directly after it; under Lightning's ModelPruning, in "
                "the module's on_train_epoch_end. Apply spectral_norm before write_initial_model"
            )
        return (
            f"{summary}. If the architecture is right, the operator should write that model from "
            "the module, with write_initial_model: a published file may have other tensor names"
        )


class ModelBinding:
    """The tensors of `model` by their names in `schema`. The constructor validates the match.

    The model may omit, as a whole, any block that needs a modality outside `site_modalities`, and
    any that `model extend` has appended. `absent_blocks` are treated as omitted in any case.
    """

    def __init__(
        self,
        model: nn.Module,
        schema: Schema,
        site_modalities: Collection[str],
        absent_blocks: Collection[str] = (),
    ) -> None:
        self.model = model
        self.schema = schema
        self.permitted_blocks = {
            block.name for block in schema.blocks if set(block.modalities) <= set(site_modalities)
        }
        state = get_state_tensors(model)
        model_names = match_names(schema.tensors, state)
        alias_names = self._resolve_ties(state, model_names)
        self.tensors = {name: state[model_name] for name, model_name in model_names.items()}
        quantized = find_quantized_tensors(model)
        quantized_names = match_names(schema.tensors, quantized) if quantized else {}
        self.quantized_tensors = {key: quantized[name] for key, name in quantized_names.items()}
        # The frozen base is in neither `block_tensors` nor `shared_tensors`, so no round reads it.
        self.frozen_tensors = {n: x for n, x in self.tensors.items() if n in schema.frozen_base}
        for name in self.quantized_tensors.keys() & schema.frozen_base.keys():
            is_stored = schema.tensors[name].dtype in FLOAT8_NAMES
            if is_stored and is_float8_tensor(self.quantized_tensors[name]):
                self.frozen_tensors[name] = self.quantized_tensors.pop(name)
        self.block_tensors: dict[str, dict[str, torch.Tensor]] = defaultdict(dict)
        for name, tensor in self.tensors.items():
            if name not in schema.frozen_base:
                self.block_tensors[schema.tensors[name].block][name] = tensor

        self.absent_blocks = schema.list_absent_blocks({*self.tensors, *self.quantized_tensors})
        self.absent_blocks.update(absent_blocks)
        self.permitted_blocks -= self.absent_blocks
        private_blocks = {block.name for block in schema.blocks if block.private}
        self.shared_blocks = self.block_tensors.keys() - private_blocks - self.absent_blocks
        self.shared_tensors = self.get_tensors(self.shared_blocks)
        # Sorted, because other processes compare fingerprints of these tensors.
        self.private_tensors = self.get_tensors(sorted(self.block_tensors.keys() & private_blocks))
        self._validate_tensors(state.keys() - model_names.values() - alias_names)

    @property
    def has_site_blocks_only(self) -> bool:
        return self.shared_blocks <= self.permitted_blocks

    def load_version(
        self, arrays: Arrays, replacements: MutableMapping[str, torch.Tensor] | None = None
    ) -> None:
        """Copy `arrays` or `replacements` into every shared tensor, or raise before the first."""
        values = {name: convert_to_tensor(arrays[name]) for name in self.shared_tensors}
        sources = ChainMap(replacements or {}, values)
        for first_name, *other_names in find_ties(self.shared_tensors):
            for name in other_names:
                is_same_view = self.tensors[name].stride() == self.tensors[first_name].stride()
                if is_same_view and not torch.equal(sources[name], sources[first_name]):
                    raise create_tie_error(first_name, name)
        validate_quantized_tensors(self.model, self.quantized_tensors, arrays)
        copy_tensors(sources, self.shared_tensors, self.model)
        recompute_buffers(self.model)

    def find_changed_buffers(self, base: Arrays, kind: TensorKind) -> set[str]:
        """Return the module's buffers that training has changed, and have `kind` in the schema."""
        buffer_ids = set(map(id, self.model.buffers()))
        return {
            name
            for name, tensor in self.shared_tensors.items()
            if self.schema.tensors[name].kind is kind
            and id(tensor) in buffer_ids
            and not name.endswith("num_batches_tracked")
            and not torch.equal(tensor.cpu(), convert_to_tensor(base[name]).to(tensor.dtype))
            and not is_accumulated_rounding(base[name], convert_to_array(tensor))
        }

    def get_tensors(self, blocks: Iterable[str]) -> dict[str, torch.Tensor]:
        return {name: value for key in blocks for name, value in self.block_tensors[key].items()}

    def _resolve_ties(
        self, state: Mapping[str, torch.Tensor], model_names: Mapping[str, str]
    ) -> set[str]:
        """Return the model's names that are tied to a tensor of the schema."""
        known_blocks = {name: self.schema.tensors[key].block for key, name in model_names.items()}
        for pair in find_overlaps({name: state[name] for name in state if name in known_blocks}):
            validate_tie({name: known_blocks[name] for name in pair})
        alias_names: set[str] = set()
        for names in find_ties(state):
            if known_blocks.keys() & names:
                validate_tie(
                    {
                        name: known_blocks.get(name)
                        or find_block_name(normalize_name(name), self.schema.blocks)
                        for name in names
                    }
                )
                alias_names.update(names)
        return alias_names

    def _validate_tensors(self, unexpected_names: Collection[str]) -> None:
        required_blocks = self.permitted_blocks | self.block_tensors.keys()
        is_from_module = METADATA_KEY in self.schema.file_metadata
        missing_names = [
            name
            for name, expected in self.schema.tensors.items()
            if expected.block in required_blocks and name not in self.tensors
            if name not in self.quantized_tensors and name not in self.frozen_tensors
            # Older checkpoints hold constants, such as position_ids, that modules no longer save.
            if expected.kind is not TensorKind.CONSTANT
            or (is_from_module and name in self.schema.frozen_base)
        ]
        conflicts = []
        for name, tensor in (self.shared_tensors | self.frozen_tensors).items():
            expected = self.schema.tensors[name]
            if tuple(tensor.shape) != expected.shape:
                conflicts.append(f"{name} has shape {tuple(tensor.shape)}, not {expected.shape}")
            elif expected.dtype in TRAINABLE_DTYPES and not tensor.is_floating_point():
                conflicts.append(f"{name} has dtype {tensor.dtype}, not {expected.dtype}")
        if missing_names or unexpected_names or conflicts:
            raise ModelMismatchError(missing_names, unexpected_names, conflicts)


def create_tie_error(first_name: str, name: str) -> ConfigurationError:
    return ConfigurationError(
        f"{first_name!r} and {name!r} are tied in the module, "
        "but have different values in the federation's model"
    )


def select_tensors(
    binding: ModelBinding, blocks: Iterable[str], *kinds: TensorKind
) -> dict[str, torch.Tensor]:
    schema_tensors = binding.schema.tensors
    tensors = binding.get_tensors(binding.shared_blocks.intersection(blocks))
    return {name: value for name, value in tensors.items() if schema_tensors[name].kind in kinds}


class TrainedArrays(Mapping[str, NDArray[Any]]):
    """The current values of `blocks`. Each access converts one tensor, which bounds memory."""

    def __init__(self, binding: ModelBinding, blocks: Iterable[str], base: Arrays) -> None:
        self._tensors = binding.get_tensors(blocks)
        self._schema = binding.schema
        self._base = base

    def __getitem__(self, name: str) -> NDArray[Any]:
        tensor = self._tensors[name].detach().cpu()
        base = convert_to_tensor(self._base[name])
        if tensor.dtype == base.dtype:
            return convert_to_array(tensor)
        kind = self._schema.tensors[name].kind
        if kind is TensorKind.CONSTANT:
            return self._base[name]
        value = tensor.to(torch.float32, copy=True)
        if kind is TensorKind.PARAMETER:
            # The cast at load time rounded `base`. That error is not part of the site's delta.
            value.sub_(base.to(tensor.dtype)).add_(base)
        return convert_to_array(value)

    def __iter__(self) -> Iterator[str]:
        return iter(self._tensors)

    def __len__(self) -> int:
        return len(self._tensors)
