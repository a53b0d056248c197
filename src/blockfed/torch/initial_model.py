"""The initial model file and a draft `federation.toml`, from a module."""

import fnmatch
import glob
import itertools
import json
import re
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

import torch
from torch import nn

from blockfed.model.config import parse_config
from blockfed.model.dtypes import FLOAT8_NAMES, MAX_INITIAL_BUFFER_VALUE, TRAINABLE_DTYPES
from blockfed.model.lookup_tables import (
    METADATA_KEY,
    IndexSource,
    LookupTables,
    select_large_tables,
)
from blockfed.model.schema import (
    DEFAULT_BUFFER_PATTERNS,
    TensorHeader,
    build_schema,
    validate_overlaps,
)
from blockfed.model.statistics import find_possible_statistics, find_spectral_norms, get_buffer_key
from blockfed.site.updates.tensor_names import normalize_name
from blockfed.storage.files import write_file_durably
from blockfed.storage.overlaps import find_overlaps
from blockfed.torch.boundaries.storage import save_tensors
from blockfed.torch.module.lookup_tables import classify_tables
from blockfed.torch.module.statistics import find_pretrained_variances
from blockfed.torch.tensors.adapters import build_adapter_metadata, find_frozen_parameters
from blockfed.torch.tensors.arrays import get_dtype_name
from blockfed.torch.tensors.buffers import build_quantizer_metadata, build_spectral_metadata
from blockfed.torch.tensors.naming import find_ties, get_unwrapped_tensors

DRAFT_HEADER = """\
# A draft with one block per submodule. Before `blockfed init`, add to each block that needs it:
#   modalities = ["xray"]  only sites with all of these modalities train the block
#   private = true         each site keeps its own copy, which it never uploads
name = "federation"
"""
TRAINING_SECTION = """\
[training]
# At most this many passes over a site's examples count per round. More would fit its label noise.
# Raise it if learning is slow. modalities.NAME.max_local_epochs replaces it; inf is no limit.
max_local_epochs = 2
"""
BASE_COMMENT = """\
# The constants include the frozen base of a PEFT model, which is stored once and never sent. Remove
# its patterns to share it instead, if sites train it or merge their adapters into it.
"""
STATISTICS_COMMENT = """\
# These batch-norm layers have pretrained statistics, which sites also use in training. Remove a
# pattern to normalize by each batch instead, which costs accuracy if the sites' data differ.
"""
TABLE_COMMENT = """\
# Lookup tables are constants, because the rows that training changes reveal the tokens in the data.
# The modality of a token table's block has tokens; without modalities, the whole model has. A block
# is held in a round with too few of that modality's examples, not counting the largest site's:
#   rounds.min_table_examples = 16384  if the block reads only that modality
#   rounds.min_mixed_examples = 8192   if it names further modalities, or none
# List any table that is missing here in lookup_tables: a bare parameter, or a layer over counts.
# List a table in position_tables instead if its indexes do not depend on patient data.
"""


def write_initial_model(model: nn.Module, model_path: str | Path, config_path: str | Path) -> None:
    """Write the two files that `blockfed init` reads.

    If `config_path` exists, it is left unchanged and validated against `model`; nothing is written
    if that fails. Otherwise a draft is written there. The model file lists the buffers, and the
    lookup tables, which are constants with either configuration.
    """
    model_path, config_path = Path(model_path), Path(config_path)
    tensors = get_unwrapped_tensors(model)
    aliases = {alias: name for name, *other_names in find_ties(tensors) for alias in other_names}
    stored_tensors = {name: tensor for name, tensor in tensors.items() if name not in aliases}
    tables = classify_tables(model, tensors)
    tables = {name: source for name, source in tables.items() if name in stored_tensors}
    metadata = aliases | {METADATA_KEY: json.dumps(tables)}
    metadata |= build_adapter_metadata(model, tensors, aliases)
    metadata |= build_quantizer_metadata(model, stored_tensors)
    metadata |= build_spectral_metadata(model, stored_tensors)
    metadata |= _build_kind_metadata(stored_tensors)
    if has_config := config_path.exists():
        text = config_path.read_text("utf-8-sig")
    else:
        tables = select_large_tables(tables, {name: tensors[name].shape for name in tables})
        text = _draft_config(model, tensors, aliases, tables)
    headers = {
        name: TensorHeader(dtype=get_dtype_name(tensor.dtype), shape=tuple(tensor.shape))
        for name, tensor in stored_tensors.items()
    }
    schema = build_schema(parse_config(text), headers, metadata)
    validate_overlaps(find_overlaps(stored_tensors), schema.tensors)
    for name in schema.frozen_base:  # a constant buffer stays in each version, which resets it
        if not isinstance(tensors[name], nn.Parameter) and headers[name].dtype not in FLOAT8_NAMES:
            metadata[get_buffer_key(name)] = "true"
    save_tensors(model_path, stored_tensors, metadata)
    if not has_config:
        write_file_durably(config_path, text.encode())


def _classify_tensors(tensors: Mapping[str, torch.Tensor]) -> tuple[list[str], list[str]]:
    """Return the buffers and the constants that neither their names nor their dtypes identify."""
    buffers, constants = [], []
    for name, tensor in tensors.items():
        is_parameter = isinstance(tensor, nn.Parameter)
        is_integer = not (tensor.is_floating_point() or tensor.is_complex())
        if is_integer or (is_parameter and tensor.requires_grad):
            continue
        if get_dtype_name(tensor.dtype) not in TRAINABLE_DTYPES:
            constants.append(name)
        elif is_parameter:
            continue
        elif not (tensor.float().abs() <= MAX_INITIAL_BUFFER_VALUE).all():  # a mask
            constants.append(name)
        elif not any(fnmatch.fnmatchcase(name, pattern) for pattern in DEFAULT_BUFFER_PATTERNS):
            buffers.append(name)
    return buffers, constants


def _build_kind_metadata(tensors: Mapping[str, torch.Tensor]) -> dict[str, str]:
    """Return what the module knows of kinds, and `blockfed init` cannot infer from the names."""
    layers = find_spectral_norms({name: tensor.shape for name, tensor in tensors.items()})
    candidates = find_possible_statistics(tensors).union(*(layer[:2] for layer in layers))
    names = [name for name in candidates if isinstance(tensors[name], nn.Parameter)]
    values = dict.fromkeys(names, "false") | dict.fromkeys(_classify_tensors(tensors)[0], "true")
    return {get_buffer_key(name): value for name, value in values.items()}


def _draft_config(
    model: nn.Module,
    tensors: Mapping[str, torch.Tensor],
    aliases: Mapping[str, str],
    tables: LookupTables,
) -> str:
    blocks = _draft_blocks(model, tensors, aliases)
    stored_tensors = {name: tensor for name, tensor in tensors.items() if name not in aliases}
    buffers, constants = (list(map(glob.escape, x)) for x in _classify_tensors(stored_tensors))
    frozen_patterns = _draft_frozen_statistics(model, stored_tensors, blocks)
    frozen_ids = find_frozen_parameters(model)
    base_names = [name for name, tensor in tensors.items() if id(tensor) in frozen_ids]
    escaped_names = set(map(glob.escape, base_names))
    constants = [pattern for pattern in constants if pattern not in escaped_names]
    constants += _draft_patterns(base_names, tensors.keys() - base_names)
    sections = [DRAFT_HEADER, TRAINING_SECTION]
    if buffers or constants or tables or frozen_patterns:
        section = f"[model]\nbuffers = {_format_array(buffers)}\n"
        section += BASE_COMMENT if base_names else ""
        section += f"constants = {_format_array(constants)}\n"
        if frozen_patterns:
            section += f"{STATISTICS_COMMENT}frozen_statistics = {_format_array(frozen_patterns)}\n"
        sections.append(section + (_draft_tables(tables) if tables else ""))
    for name, patterns in blocks.items():
        sections.append(f'[[blocks]]\nname = "{name}"\ntensors = {_format_array(patterns)}\n')
    return "\n".join(sections)


def _draft_patterns(names: Iterable[str], other_names: Collection[str]) -> list[str]:
    """Return patterns for `names`. One covers all layer indexes, unless it has `other_names`."""
    groups: dict[str, list[str]] = {}
    for name in map(glob.escape, names):
        groups.setdefault(re.sub(r"(?<=\.)\d+(?=\.)", "*", name), []).append(name)
    patterns = []
    for pattern, group in groups.items():
        patterns += group if len(group) == 1 or fnmatch.filter(other_names, pattern) else [pattern]
    return patterns


def _draft_frozen_statistics(
    model: nn.Module, tensors: Mapping[str, torch.Tensor], blocks: Mapping[str, list[str]]
) -> list[str]:
    """Return a block's own pattern if all of its statistics are pretrained, or else the layers'."""
    pretrained_ids, patterns = find_pretrained_variances(model), []
    variance_names = fnmatch.filter(tensors, "*.running_var")
    for pattern in itertools.chain.from_iterable(blocks.values()):
        names = fnmatch.filter(variance_names, pattern)
        pretrained_names = [name for name in names if id(tensors[name]) in pretrained_ids]
        if names and pretrained_names == names:
            patterns.append(pattern)
        else:
            patterns += [glob.escape(name.removesuffix("var")) + "*" for name in pretrained_names]
    return patterns


def _draft_tables(tables: LookupTables) -> str:
    text = TABLE_COMMENT
    keys = {IndexSource.DATA: "lookup_tables", IndexSource.POSITION: "position_tables"}
    for source, key in keys.items():
        patterns = [glob.escape(name) for name in tables if tables[name] is source]
        text += f"{key} = {_format_array(patterns)}\n"
    return text


def _draft_blocks(
    model: nn.Module, names: Iterable[str], aliases: Mapping[str, str]
) -> dict[str, list[str]]:
    """Return each block's patterns. Submodules that share a tensor form one block."""
    dictionary_paths = {
        normalize_name(f"{path}.")
        for path, module in model.named_modules(remove_duplicate=False)
        if isinstance(module, nn.ModuleDict)
    }
    patterns = {name: _get_pattern(name, dictionary_paths) for name in names}
    groups = {pattern: [pattern] for pattern in patterns.values()}
    for alias, name in aliases.items():
        merged = list(dict.fromkeys(groups[patterns[name]] + groups[patterns[alias]]))
        groups.update(dict.fromkeys(merged, merged))
    blocks: dict[str, list[str]] = {}
    for pattern, group in groups.items():
        block_name = re.sub(r"[^A-Za-z0-9._-]", "", group[0]).strip("._-")[:64] or "block"
        blocks.setdefault(block_name, []).append(pattern)
    return blocks


def _get_pattern(tensor_name: str, dictionary_paths: set[str]) -> str:
    """Return a pattern for the outermost submodule of a tensor that is not a ModuleDict."""
    prefix = ""
    for component in tensor_name.split(".")[:-1]:
        prefix += f"{component}."
        if normalize_name(prefix) not in dictionary_paths:
            return f"{glob.escape(prefix)}*"
    return glob.escape(tensor_name)


def _format_array(strings: list[str]) -> str:
    return json.dumps(strings, ensure_ascii=False)  # also valid TOML
