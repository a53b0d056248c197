"""Describes a module's PEFT adapters, so that an operator can export them without PyTorch."""

import copy
import json
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import torch
from torch import nn

from blockfed.model.adapters import (
    ADAPTERS_KEY,
    AdaptedModule,
    Adapter,
    AdapterIndex,
    compute_tensor_digest,
)
from blockfed.site.updates.tensor_names import COMPILED_COMPONENT
from blockfed.torch.tensors.naming import get_unwrapped_tensors

Tensors = Mapping[str, torch.Tensor]


def build_adapter_metadata(
    model: nn.Module, tensors: Tensors, aliases: Mapping[str, str]
) -> dict[str, str]:
    """Return the metadata for the initial file of `model`, whose state is `tensors`."""
    if (peft := sys.modules.get("peft")) is None:
        return {}
    modules = {}
    for module in model.modules():
        if not isinstance(module, peft.PeftModel):
            continue
        state = get_unwrapped_tensors(module)
        prefix = _find_prefix(state, tensors)
        stored = {aliases.get(prefix + key, prefix + key): value for key, value in state.items()}
        adapters = {name: _build_adapter(peft, module, name, stored) for name in module.peft_config}
        adapter_names = {name for a in adapters.values() for name in a.tensor_names.values()}
        base_digests = {
            name: compute_tensor_digest(
                value.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy()
            )
            for name, value in stored.items()
            if name not in adapter_names
        }
        modules[prefix] = AdaptedModule(adapters=adapters, base_digests=base_digests)
    return {ADAPTERS_KEY: AdapterIndex(modules=modules).model_dump_json()} if modules else {}


def find_frozen_parameters(model: nn.Module) -> set[int]:
    """Return the IDs of the untrained parameters of each PEFT model, apart from its adapters.

    An inactive adapter, or one that was loaded for inference, may be trained at a site.
    """
    ids: set[int] = set()
    adapter_ids: set[int] = set()
    for module in model.modules():
        if getattr(module, "peft_config", None):  # also after `inject_adapter_in_model`
            ids.update(id(x) for x in module.parameters() if not x.requires_grad)
        for name in (*getattr(module, "adapter_layer_names", ()), "prompt_encoder"):
            if isinstance(layer := getattr(module, name, None), nn.Module):
                adapter_ids.update(map(id, layer.parameters()))
    return ids - adapter_ids


def _find_prefix(state: Tensors, tensors: Tensors) -> str:
    """Return the prefix under which `tensors` has all of a submodule's `state`."""
    first_key = next(iter(state))
    prefixes = (name.removesuffix(first_key) for name in tensors if name.endswith(first_key))
    return next(p for p in prefixes if all(tensors.get(p + key) is state[key] for key in state))


def _build_adapter(peft: Any, module: Any, name: str, tensors: Tensors) -> Adapter:
    config = copy.deepcopy(module.peft_config[name])
    config.inference_mode = True
    with tempfile.TemporaryDirectory() as directory:
        config.save_pretrained(directory)
        content = json.loads((Path(directory) / "adapter_config.json").read_bytes())
    # The default of save_embedding_layers makes a request to the Hugging Face Hub.
    saved = peft.get_peft_model_state_dict(module, adapter_name=name, save_embedding_layers=False)
    tensor_names = {
        key.replace(f"{COMPILED_COMPONENT}.", ""): _find_source(value, tensors)
        for key, value in saved.items()
    }
    if config.is_prompt_learning:  # PEFT saves the output of the prompt encoder
        parameters = list(module.prompt_encoder[name].parameters())
        if len(parameters) == 1 and torch.equal(
            parameters[0].cpu(), saved["prompt_embeddings"].cpu()
        ):
            tensor_names["prompt_embeddings"] = _find_source(parameters[0], tensors)
    return Adapter(config=content, tensor_names=tensor_names)


def _find_source(saved: torch.Tensor, tensors: Tensors) -> str | None:
    """Return the name of the tensor whose memory `saved` shares."""
    key = saved.device, saved.data_ptr(), saved.shape
    return next((n for n, t in tensors.items() if (t.device, t.data_ptr(), t.shape) == key), None)
