"""Finds the inputs that may have an unlisted token table. See journal/bugs/unlisted-tables.md."""

from collections import Counter, defaultdict
from collections.abc import Collection

from blockfed.errors import ConfigurationError
from blockfed.model.config import Settings
from blockfed.model.lookup_tables import MIN_VOCABULARY_SIZE, IndexSource
from blockfed.model.schema import Schema, TensorKind


def validate_token_inputs(
    schema: Schema, settings: Settings, existing_blocks: Collection[str] = ()
) -> None:
    """Raise if a block other than `existing_blocks` may have a table that nobody has listed."""
    descriptions = []
    statements: dict[str, set[str]] = defaultdict(set)  # by TOML table, which may occur only once
    # An extension's configuration cannot change the settings of these.
    existing_modalities = {
        x for b in schema.blocks if b.name in existing_blocks for x in b.modalities
    }
    for modality, names in _find_possible_tables(schema, settings, existing_blocks).items():
        keys = _list_keys(
            schema, settings, "" if modality in existing_modalities else modality, names
        )
        for key in keys:
            statements[_format_key(key[:-1])].add(f"{_format_key(key[-1:])} = false")
        descriptions.append(_describe_input(schema, modality, names))
    if descriptions:
        lines = [x for table, group in statements.items() for x in (f"[{table}]", *sorted(group))]
        raise ConfigurationError(
            f"{'; '.join(descriptions)}. If a tensor reads words or codes, as an indexed parameter "
            "or a layer over token counts does, list it in model.lookup_tables: its training would "
            "reveal them. If none does, add this to the configuration:\n" + "\n".join(lines)
        )


def list_table_alerts(schema: Schema, settings: Settings) -> list[str]:
    """Releases before 0.4.1 have created federations without `validate_token_inputs`."""
    alerts = []
    for modality, names in _find_possible_tables(schema, settings, settings.frozen_blocks).items():
        keys = _list_keys(schema, settings, modality, names)
        alerts.append(
            f"{_describe_input(schema, modality, names)}. If a tensor reads words or codes, each "
            "version can reveal them, so freeze its block. If none does, run `blockfed config set "
            f"{' '.join('.'.join(key) + '=false' for key in keys)}`"
        )
    return alerts


def _find_possible_tables(
    schema: Schema, settings: Settings, ignored_blocks: Collection[str]
) -> dict[str, list[str]]:
    """Return the shared tensors that may be tables, by modality; "" for blocks without any.

    Those of an input without a table are its large, trained matrices. A tensor with an unmatched
    axis is one in an input with tokens if it is trained, and in an unknown input if it is not.
    """
    blocks = {block.name: block for block in schema.blocks}
    sources = {
        frozenset(blocks[schema.tensors[name].block].modalities)
        for name, source in schema.lookup_tables.items()
        if source is IndexSource.DATA
    }
    # A table in a block of slides and reports is that of the reports, if they have their own.
    sources = {s for s in sources if not any(o and o < s for o in sources)}
    known_inputs = {name for name, x in settings.modalities.items() if x.has_tokens is False}
    known_inputs |= {x for s in sources if len(s - known_inputs) == 1 for x in s}
    known_inputs |= {""} if sources else set()  # such a block then reads the encoders' features
    stated_inputs = {name for name, x in settings.modalities.items() if x.has_tokens}
    token_inputs = stated_inputs | _list_table_inputs(schema)
    token_inputs -= {name for name, x in settings.modalities.items() if x.has_tokens is False}
    tables, unmatched_names = defaultdict(list), _find_unmatched_axes(schema)
    for name, tensor in schema.tensors.items():
        block = blocks[tensor.block]
        if (
            max(tensor.shape, default=0) < MIN_VOCABULARY_SIZE
            or name in schema.lookup_tables
            or block.private
            or block.name in ignored_blocks
            or settings.has_table.get(block.name) is False
        ):
            continue
        # A table of several modalities may belong to any, so it covers only blocks with all.
        covered_inputs = {x for s in sources if s.issubset(block.modalities) for x in s}
        inputs, is_trained = set(block.modalities or [""]), tensor.kind is not TensorKind.CONSTANT
        unknown_inputs = inputs - known_inputs - covered_inputs if tensor.shape[1:] else set()
        if not is_trained:  # a constant table only needs the threshold, which has_tokens sets
            modalities = unknown_inputs - stated_inputs if name in unmatched_names else set()
        else:
            modalities = unknown_inputs | (
                inputs & token_inputs if name in unmatched_names else set()
            )
        for modality in sorted(modalities):
            tables[modality].append(name)
    return tables


def _find_unmatched_axes(schema: Schema) -> set[str]:
    """Return the tensors with a large axis that neither another matrix nor their bias has."""
    matrix_counts = Counter(
        size
        for name, tensor in schema.tensors.items()
        if tensor.shape[1:]
        for size in set(tensor.shape[name in schema.lookup_tables :])  # a table's rows are no width
    )
    names = set()
    for name, tensor in schema.tensors.items():
        has_bias = name.endswith("weight") and f"{name[: -len('weight')]}bias" in schema.tensors
        is_matrix = len(tensor.shape) > 1
        sizes = tensor.shape[has_bias and is_matrix :]
        if any(x >= MIN_VOCABULARY_SIZE and matrix_counts[x] <= is_matrix for x in sizes):
            names.add(name)
    return names


def _describe_input(schema: Schema, modality: str, names: list[str]) -> str:
    subject = f"modality {modality!r}" if modality else "the blocks without modalities"
    has_table = modality in _list_table_inputs(schema)
    largest_name = max(names, key=lambda name: max(schema.tensors[name].shape))
    return (
        f"no {'further ' * has_table}token table is known in {subject}, but {largest_name!r} of "
        f"shape {schema.tensors[largest_name].shape} or another tensor could be one"
    )


def _list_keys(
    schema: Schema, settings: Settings, modality: str, names: list[str]
) -> list[tuple[str, ...]]:
    """Return the keys whose value false states that `names` are no tables."""
    config = settings.modalities.get(modality)
    if (
        modality
        and not (config and config.has_tokens)
        and modality not in _list_table_inputs(schema)
    ):
        return [("modalities", modality, "has_tokens")]
    return [("has_table", x) for x in sorted({schema.tensors[name].block for name in names})]


def _list_table_inputs(schema: Schema) -> set[str]:
    """Return the inputs with a token table of their own, for which has_tokens=false is wrong."""
    names = {schema.tensors[name].block for name in schema.token_tables}
    inputs = (block.modalities or ("",) for block in schema.blocks if block.name in names)
    return {modalities[0] for modalities in inputs if len(modalities) == 1}


def _format_key(parts: tuple[str, ...]) -> str:
    return ".".join(f'"{part}"' if "." in part else part for part in parts)
