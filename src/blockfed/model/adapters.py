"""The PEFT adapters of a model, as the metadata of its initial file describes them."""

from collections.abc import Container
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pydantic import JsonValue

from blockfed.model.record import Record, compute_digest

ADAPTERS_KEY = "blockfed.adapters"
UNKNOWN_DIGEST = ""  # matches no value, so every export has the tensor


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


def merge_adapter_metadata(earlier_text: str | None, text: str, new_names: Container[str]) -> str:
    """Return the index after an extension whose file has `text`, and appends `new_names`.

    That file may hold trained values of the existing tensors, so their earlier entries stay.
    """
    modules = dict(AdapterIndex.decode_tolerantly(earlier_text).modules) if earlier_text else {}
    for prefix, module in AdapterIndex.decode_tolerantly(text).modules.items():
        earlier = modules.get(prefix, AdaptedModule(adapters={}, base_digests={}))
        changed_adapters = {
            adapter_name: adapter
            for adapter_name, adapter in module.adapters.items()
            if adapter_name not in earlier.adapters
            or any(name and name in new_names for name in adapter.tensor_names.values())
        }
        digests = {
            name: digest if name in new_names else UNKNOWN_DIGEST
            for name, digest in module.base_digests.items()
        }
        modules[prefix] = AdaptedModule(
            adapters=earlier.adapters | changed_adapters,
            base_digests=digests | earlier.base_digests,
        )
    return AdapterIndex(modules=modules).model_dump_json()
