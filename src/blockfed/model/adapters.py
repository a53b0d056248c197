"""The PEFT adapters of a model, as the metadata of its initial file describes them."""

from typing import Any

import numpy as np
from numpy.typing import NDArray
from pydantic import JsonValue

from blockfed.model.record import Record, compute_digest

ADAPTERS_KEY = "blockfed.adapters"


class Adapter(Record):
    config: dict[str, JsonValue]  # the content of adapter_config.json
    # By key of the adapter's file: the schema's name, or None if PEFT computes the tensor.
    tensor_names: dict[str, str | None]


class AdaptedModule(Record):
    """One `PeftModel`."""

    adapters: dict[str, Adapter]
    base_digests: dict[str, str]  # of the initial values of its other tensors, by the schema's name


class AdapterIndex(Record):
    modules: dict[str, AdaptedModule]  # by the prefix of their tensor names; "" is the whole model


def compute_tensor_digest(values: NDArray[Any]) -> str:
    return compute_digest(np.ascontiguousarray(values).reshape(-1).view(np.uint8).data)[:16]
