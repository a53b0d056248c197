"""Buffers that are functions of other tensors, so that the mean of the sites' values is invalid."""

from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.functional import normalize
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.parametrize import ParametrizationList
from torch.nn.utils.spectral_norm import SpectralNorm

POWER_ITERATION_COUNT = 64
MIN_NORM_TOLERANCE = 1e-4


@torch.no_grad()
def recompute_buffers(model: nn.Module) -> None:
    """Make the derived buffers of `model` fit the version that it holds.

    Both loops do this after each load. Call it after you load a fetched or exported file yourself.
    """
    for module in model.modules():
        for matrix, left, right in _find_spectral_norms(module):
            _recompute_singular_vectors(matrix.float(), left, right)
        if hasattr(module, "activation_post_process") and hasattr(module, "fake_quant_enabled"):
            _recompute_quantization_grid(module)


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


def _recompute_singular_vectors(matrix: Tensor, left: Tensor, right: Tensor) -> None:
    """Keep vectors that a power iteration on `matrix` produced, as in an untrained layer."""
    tolerance = max(MIN_NORM_TOLERANCE, torch.finfo(left.dtype).eps)
    new_left, new_right = left.float(), right.float()
    left_error = torch.dist(new_left, normalize(matrix @ new_right, dim=0))
    right_error = torch.dist(new_right, normalize(new_left @ matrix, dim=0))
    if right.any() and torch.minimum(left_error, right_error) <= tolerance:
        return
    if not new_right.any():  # the mean of opposite vectors
        new_right = matrix[matrix.norm(dim=1).argmax()]
    for _ in range(POWER_ITERATION_COUNT):
        new_left = normalize(matrix @ new_right, dim=0)
        new_right = normalize(new_left @ matrix, dim=0)
    if new_right.any():  # zero vectors would never recover
        left.copy_(new_left)
        right.copy_(new_right)


def _recompute_quantization_grid(module: Any) -> None:
    """`FakeQuantize.zero_point` is an integer, so a version holds its initial value."""
    observer = module.activation_post_process
    has_range = hasattr(observer, "min_val") and (observer.min_val < observer.max_val).all()
    if has_range and not isinstance(module.scale, nn.Parameter):
        scale, zero_point = observer.calculate_qparams()
        module.scale.copy_(scale)
        module.zero_point.copy_(zero_point)
