"""Which tensors are lookup tables. The rows of a table that change name the tokens in the data."""

import re
from collections.abc import Mapping
from enum import StrEnum

from pydantic import TypeAdapter, ValidationError

from blockfed.errors import ConfigurationError
from blockfed.model.record import describe_validation_error

METADATA_KEY = "blockfed.lookup_tables"  # in a model file: JSON of `LookupTables`
MIN_VOCABULARY_SIZE = 256  # a table with fewer rows is an ordinary parameter

_POSITION_NAME = re.compile(
    r"(^|_)(positions?|positional|wpe|pos|relative|rel|token_type|segment)(_|$)"
    r"|^(pos|row|col|column|query|modality)_?emb"
)
_TABLE_NAME = re.compile(r"(^|_)(emb|embed|embeds|embedding|embeddings|wte|wpe)(_|$)|^positions$")
# Linear layers have these names too, so the shape must also be that of a vocabulary.
_AMBIGUOUS_NAME = re.compile(
    r"(^|_)(lookup|table|vocab|vocabulary)$|^(shared|tokens?|words?|codes)$"
)
# PEFT's changes to the rows of a table. They belong to that table whatever their own shape.
_PEFT_NAME = re.compile(r"lora_embedding_A|trainable_tokens_delta")
# PyTorch's recurrent and attention layers stack several matrices, so their rows are no outputs.
_STACKED_NAME = re.compile(r"(weight|bias)_[ih]h(_l\d+(_reverse)?)?$|in_proj_(weight|bias)$")
_MEMORY_BANK_NAME = re.compile(r"(^|[._])(queues?|(memory|feature)_banks?)(_\w+)?$")


class IndexSource(StrEnum):
    """What selects the rows of a lookup table."""

    DATA = "data"  # such as tokens or diagnosis codes
    POSITION = "position"  # anything that does not depend on patient data
    EXAMPLE = "example"  # a queue or memory bank, whose rows are the features of single examples


LookupTables = dict[str, IndexSource]  # by tensor name
Shapes = Mapping[str, tuple[int, ...]]  # by tensor name


def infer_index_source(tensor_name: str) -> IndexSource:
    """Return POSITION if the table's module has a conventional name for positions."""
    is_position = _POSITION_NAME.search(_get_module_name(tensor_name))
    return IndexSource.POSITION if is_position else IndexSource.DATA


def detect_tables(shapes: Shapes, file_metadata: Mapping[str, str]) -> LookupTables:
    """Return the tables that a model file lists, or else those with conventional names.

    They may have any size; see `select_large_tables`.
    """
    if METADATA_KEY in file_metadata:
        try:
            tables = TypeAdapter(LookupTables).validate_json(file_metadata[METADATA_KEY])
        except ValidationError as error:
            cause = describe_validation_error(error)
            raise ConfigurationError(f"invalid model metadata {METADATA_KEY!r}: {cause}") from None
    else:
        # A tied tensor is stored under one name, and the metadata maps the others to it.
        aliases = {alias: name for alias, name in file_metadata.items() if name in shapes}
        tables = (
            {
                name: infer_index_source(alias)
                for alias, name in (aliases | {name: name for name in shapes}).items()
                if _has_table_name(alias, shapes[name])
                and f"{alias.removesuffix('weight')}bias" not in shapes  # a linear layer has one
            }
            | {
                n: IndexSource.EXAMPLE
                for n in shapes
                if shapes[n][1:] and _MEMORY_BANK_NAME.search(n)
            }
        )
    return {name: source for name, source in tables.items() if name in shapes}


def select_large_tables(tables: LookupTables, shapes: Shapes) -> LookupTables:
    """Leave out small tables, and PEFT's prompts, of which every example reads every row."""
    return {
        name: source
        for name, source in tables.items()
        if source is IndexSource.EXAMPLE
        or _PEFT_NAME.search(name)
        or (shapes[name][:1] >= (MIN_VOCABULARY_SIZE,) and "prompt_encoder." not in name)
    }


def find_output_tables(tables: LookupTables, shapes: Shapes) -> LookupTables:
    """Return the other tensors with a row for each token: an untied output layer and its bias.

    Padding may add up to 3% or 128 rows to either. A hidden layer is the input of another layer.
    """
    input_sizes = {shape[1] for name, shape in shapes.items() if name not in tables and shape[1:]}
    row_counts = {
        size + difference
        for name, source in tables.items()
        for size in shapes[name][:1]
        if source is IndexSource.DATA and size >= MIN_VOCABULARY_SIZE
        for difference in range(-128, 129)
        if abs(difference) <= size // 32 and size + difference not in input_sizes
    }
    return {
        name: IndexSource.DATA
        for name, shape in shapes.items()
        if shape
        and shape[0] in row_counts
        and name not in tables
        and not _STACKED_NAME.search(name)
    }


def _has_table_name(tensor_name: str, shape: tuple[int, ...]) -> bool:
    module_name = _get_module_name(tensor_name)
    return len(shape) == 2 and bool(
        _PEFT_NAME.search(tensor_name)
        or _TABLE_NAME.search(module_name)
        or (shape[0] > shape[1] and _AMBIGUOUS_NAME.search(module_name))
    )


def _get_module_name(tensor_name: str) -> str:
    """Return the name of the module that owns a weight, in snake case, or else an empty string."""
    components = [p for p in tensor_name.split(".") if not p.isdigit() and p != "base_layer"]
    if components[-1:] != ["weight"] or len(components) == 1:
        return ""
    return re.sub(r"(?<=[a-z])(?=[A-Z])", "_", components[-2]).lower()
