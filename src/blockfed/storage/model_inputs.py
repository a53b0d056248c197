"""Reads the inputs of `init` and `model extend`: the configuration and the initial values."""

from pathlib import Path

import numpy as np

from blockfed.errors import ConfigurationError
from blockfed.model.config import FederationConfig, parse_config
from blockfed.model.dtypes import MAX_INITIAL_BUFFER_VALUE
from blockfed.model.layout import Chunk, get_storage_dtype
from blockfed.model.schema import TensorKind
from blockfed.storage.checkpoint import Checkpoint


def read_config(path: Path) -> FederationConfig:
    try:
        return parse_config(path.read_text("utf-8-sig"))
    except (OSError, UnicodeDecodeError, ConfigurationError) as error:
        raise ConfigurationError(f"{path}: {error}") from None


def read_initial_chunk(model: Checkpoint, chunk: Chunk) -> memoryview:
    payload = np.empty(chunk.size, np.uint8)
    values = payload.view(get_storage_dtype(chunk.kind, chunk.dtype))
    for piece in chunk.slices:
        stored = values[piece.chunk_range]
        stored[:] = model[piece.name].reshape(-1)[piece.start : piece.stop]
        if chunk.kind is not TensorKind.CONSTANT and not np.isfinite(stored).all():
            raise ConfigurationError(
                f"tensor {piece.name!r} has a NaN or an infinity; if it is a mask or another "
                "fixed value, list it in model.constants; if it is a quantization observer's "
                "range, call the module on one batch before writing the model"
            )
        if chunk.kind is TensorKind.BUFFER and np.abs(stored).max() > MAX_INITIAL_BUFFER_VALUE:
            raise ConfigurationError(
                f"buffer {piece.name!r} has a magnitude above {MAX_INITIAL_BUFFER_VALUE:g}, so its "
                "weighted sum could overflow; if it is a mask, list it in model.constants"
            )
    return payload.data
