"""The blocks that read a lookup table, and how many examples they need in order to advance.

The gradient of a linear layer is spanned by its inputs. With few examples, the step of the layer
after a constant table therefore still identifies the table's rows. See journal/lookup-tables.md.
"""

from blockfed.model.config import Settings
from blockfed.model.lookup_tables import IndexSource
from blockfed.model.schema import Schema, TensorKind


def find_table_readers(schema: Schema) -> set[str]:
    """Return the shared blocks that may read a table whose indexes depend on patient data.

    A schema has no dataflow graph, so modalities and block boundaries approximate one.
    """
    tables = schema.lookup_tables
    table_blocks = {
        schema.tensors[name].block for name, source in tables.items() if source is IndexSource.DATA
    }
    trained_tensors = [
        (name, tensor)
        for name, tensor in schema.tensors.items()
        if tensor.kind is not TensorKind.CONSTANT
    ]
    layer_blocks = {
        tensor.block for name, tensor in trained_tensors if name not in tables and tensor.shape[1:]
    }
    readers = set(table_blocks)
    for table_block in (block for block in schema.blocks if block.name in table_blocks):
        modalities = set(table_block.modalities)
        is_read_elsewhere = table_block.name not in layer_blocks
        readers.update(
            block.name
            for block in schema.blocks
            if (modalities and modalities.issubset(block.modalities))
            or (is_read_elsewhere and not (modalities and block.modalities))
        )
    private_blocks = {block.name for block in schema.blocks if block.private}
    return (readers & {tensor.block for _, tensor in trained_tensors}) - private_blocks


def compute_min_examples(schema: Schema, settings: Settings) -> dict[str, int]:
    """Return the threshold of each block that has one."""
    defaults = dict.fromkeys(find_table_readers(schema), settings.rounds.min_table_examples)
    return {block: count for block, count in (defaults | settings.min_examples).items() if count}
