"""Buffers that are functions of other tensors, so that the mean of the sites' values is invalid."""

import json
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.parametrize import ParametrizationList
from torch.nn.utils.spectral_norm import SpectralNorm

from blockfed.client.derived_buffers import (
    QUANTIZER_MARKER,
    QUANTIZERS_KEY,
    SPECTRAL_AXES_KEY,
    compute_singular_vectors,
)

AFFINE_SCHEMES = (torch.per_tensor_affine, torch.per_channel_affine)
SYMMETRIC_SCHEMES = (torch.per_tensor_symmetric, torch.per_channel_symmetric)


@torch.no_grad()
def recompute_buffers(model: nn.Module) -> None:
    """Make the derived buffers of `model` fit the version that it holds.

    Both loops do this after each load. A fetch or an export warns if its file needs it too.
    """
    for module in model.modules():
        for matrix, left, right in _find_spectral_norms(module):
            values = matrix.float(), left.float(), right.float()
            if vectors := compute_singular_vectors(*values, torch.finfo(left.dtype).eps):
                left.copy_(vectors[0])
                right.copy_(vectors[1])
        if _is_quantizer(module):
            _recompute_quantization_grid(module)


def build_quantizer_metadata(model: nn.Module, tensors: Mapping[str, Tensor]) -> dict[str, str]:
    """Return the file metadata with which an export recomputes each `FakeQuantize`."""
    names = {id(tensor): name for name, tensor in tensors.items()}
    ranges: dict[str, tuple[int, int] | None] = {}
    quantizers: list[Any] = list(filter(_is_quantizer, model.modules()))
    for module in quantizers:
        if name := names.get(id(module.fake_quant_enabled)):
            prefix, observer = name.removesuffix(QUANTIZER_MARKER), module.activation_post_process
            is_derived = hasattr(observer, "min_val") and not isinstance(module.scale, nn.Parameter)
            if not is_derived or observer.qscheme in SYMMETRIC_SCHEMES:
                ranges[prefix] = None
            elif observer.qscheme in AFFINE_SCHEMES and not hasattr(observer, "histogram"):
                ranges[prefix] = observer.quant_min, observer.quant_max
    return {QUANTIZERS_KEY: json.dumps(ranges)} if ranges else {}


def build_spectral_metadata(model: nn.Module, tensors: Mapping[str, Tensor]) -> dict[str, str]:
    """Return the output axis of each spectral normalization, which a square weight conceals."""
    axes = {}  # by the ID of the left vector
    for module in model.modules():
        for hook in module._forward_pre_hooks.values():
            if isinstance(hook, SpectralNorm):
                axes[id(getattr(module, f"{hook.name}_u"))] = hook.dim
        if isinstance(module, _SpectralNorm) and hasattr(module, "_u"):
            axes[id(module._u)] = module.dim
    named_axes = {name: axes[id(tensor)] for name, tensor in tensors.items() if id(tensor) in axes}
    return {SPECTRAL_AXES_KEY: json.dumps(named_axes)} if named_axes else {}


def _is_quantizer(module: nn.Module) -> bool:
    return hasattr(module, "activation_post_process") and hasattr(module, QUANTIZER_MARKER)


def _find_spectral_norms(module: Any) -> Iterator[tuple[Tensor, Tensor, Tensor]]:
    """Yield each normalized matrix with the estimates of its first singular vectors."""
    for hook in module._forward_pre_hooks.values():
        if isinstance(hook, SpectralNorm):
            weight, left, right = (getattr(module, f"{hook.name}_{x}") for x in ("orig", "u", "v"))
            yield hook.reshape_weight_to_matrix(weight), left, right
    functions: list[Any] = list(module) if isinstance(module, ParametrizationList) else []
    for index, function in enumerate(functions):
        if isinstance(function, _SpectralNorm) and hasattr(function, "_u"):
            inputs = [*module.parameters(recurse=False), *module.buffers(recurse=False)]
            for earlier_function in functions[:index]:
                inputs = [earlier_function(*inputs)]
            matrix = function._reshape_weight_to_matrix(inputs[0])
            yield matrix, function.get_buffer("_u"), function.get_buffer("_v")


def _recompute_quantization_grid(module: Any) -> None:
    """`FakeQuantize.zero_point` is an integer, so a version holds its initial value."""
    observer = module.activation_post_process
    has_range = hasattr(observer, "min_val") and (observer.min_val < observer.max_val).all()
    if has_range and not isinstance(module.scale, nn.Parameter):
        scale, zero_point = observer.calculate_qparams()
        module.scale.copy_(scale)
        module.zero_point.copy_(zero_point)
