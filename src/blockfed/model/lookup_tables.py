"""Which tensors are lookup tables. The rows of a table that change name the tokens in the data."""

import re
from collections.abc import Mapping
from enum import StrEnum

from pydantic import TypeAdapter, ValidationError

from blockfed.errors import ConfigurationError
from blockfed.model.record import describe_validation_error

METADATA_KEY = "blockfed.lookup_tables"  # in a model file: JSON of `LookupTables`
MIN_VOCABULARY_SIZE = 256  # a smaller row count often equals a layer's width by chance

_POSITION_NAME = re.compile(
    r"(^|_)(positions?|positional|wpe|pos|relative|rel|token_type|segment)(_|$)"
    r"|^(pos|row|col|column|query|modality)_?emb|^(cls|mask|iou)_tokens?$"
)
_TABLE_NAME = re.compile(
    r"(^|_)(emb|embed|embeds|embedding|embeddings|wte|wpe)(_|$)|^(positions|relative_attention_bias)$"
)
# Linear layers have these names too, so the shape must also be that of a vocabulary.
_AMBIGUOUS_NAME = re.compile(
    r"(^|_)(lookup|table|vocab|vocabulary)$|^(shared|tokens?|words?|codes)$"
)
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


def is_memory_bank(buffer_name: str, shape: tuple[int, ...]) -> bool:
    """Return whether a buffer has a conventional name for a store of examples' features."""
    return len(shape) >= 2 and bool(_MEMORY_BANK_NAME.search(buffer_name))


def detect_tables(shapes: Shapes, file_metadata: Mapping[str, str]) -> LookupTables:
    """Return the tables that a model file lists, or else those with conventional names."""
    if METADATA_KEY in file_metadata:
        try:
            tables = TypeAdapter(LookupTables).validate_json(file_metadata[METADATA_KEY])
        except ValidationError as error:
            cause = describe_validation_error(error)
            raise ConfigurationError(f"invalid model metadata {METADATA_KEY!r}: {cause}") from None
    else:
        # A tied tensor is stored under one name, and the metadata maps the others to it.
        aliases = {alias: name for alias, name in file_metadata.items() if name in shapes}
        tables = {
            name: infer_index_source(alias)
            for alias, name in (aliases | {name: name for name in shapes}).items()
            if _has_table_name(alias, shapes[name])
            and f"{alias.removesuffix('weight')}bias" not in shapes  # a linear layer has one
        } | {name: IndexSource.EXAMPLE for name in shapes if is_memory_bank(name, shapes[name])}
    return {name: source for name, source in tables.items() if name in shapes}


def add_output_tables(tables: LookupTables, shapes: Shapes) -> LookupTables:
    """Add the tensors with one row for each token, such as an untied output layer and its bias.

    The training targets select their rows. A hidden layer differs in that another layer reads it.
    """
    input_sizes = {shape[1] for name, shape in shapes.items() if name not in tables and shape[1:]}
    vocabulary_sizes = {
        size
        for name, source in tables.items()
        for size in shapes[name][:1]
        if source is IndexSource.DATA and size >= MIN_VOCABULARY_SIZE and size not in input_sizes
    }
    names = [name for name, shape in shapes.items() if shape and shape[0] in vocabulary_sizes]
    return dict(sorted((dict.fromkeys(names, IndexSource.DATA) | tables).items()))


def _has_table_name(tensor_name: str, shape: tuple[int, ...]) -> bool:
    if len(shape) != 2:
        return False
    module_name, is_tall = (
        _get_module_name(tensor_name),
        shape[0] > max(shape[1], MIN_VOCABULARY_SIZE),
    )
    return bool(
        _TABLE_NAME.search(module_name) or (is_tall and _AMBIGUOUS_NAME.search(module_name))
    )


def _get_module_name(tensor_name: str) -> str:
    """Return the name of the module that owns a weight, in snake case, or else an empty string."""
    components = [part for part in tensor_name.split(".") if not part.isdigit()]
    if "lora_embedding_A" in components:  # PEFT's factor with one column for each token
        components[components.index("lora_embedding_A") :] = ["weight"]
    components = [part for part in components if part != "base_layer"]  # added by PEFT
    if components[-1:] != ["weight"] or len(components) == 1:
        return ""
    return re.sub(r"(?<=[a-z])(?=[A-Z])", "_", components[-2]).lower()
