"""Separates the gradient of a proximal term, as in FedProx, from the gradient of examples.

The former is a positive multiple of the parameter's distance from its loaded values. That also
holds for column sums, so the comparison needs no copy of those values.
"""

import torch
from torch import Tensor
from torch.nn import functional

COLUMN_COUNT = 61  # a prime, because the gradients of a softmax's rows add up to zero
# They limit the temporary in float64.
HOST_CHUNK_SIZE = COLUMN_COUNT << 11
DEVICE_CHUNK_SIZE = COLUMN_COUNT << 16
MIN_COSINE = 0.9999  # allows for the rounding of bfloat16


def sum_columns(tensor: Tensor) -> Tensor:
    """Add up the elements by their index modulo `COLUMN_COUNT`, in float64."""
    values = tensor.detach().resolve_conj()
    values = (torch.view_as_real(values) if values.is_complex() else values).reshape(-1)
    size = len(values) - len(values) % COLUMN_COUNT
    sums = functional.pad(values[size:].double(), (0, size + COLUMN_COUNT - len(values)))
    chunk_size = HOST_CHUNK_SIZE if values.is_cpu else DEVICE_CHUNK_SIZE
    for start in range(0, size, chunk_size):
        chunk = values[start : min(size, start + chunk_size)]
        sums += chunk.view(-1, COLUMN_COUNT).sum(0, dtype=torch.float64)
    return sums


def is_proximal(gradient: Tensor, distance_sums: Tensor) -> Tensor:
    """Each row of `distance_sums` is the parameter's `sum_columns` less those of one center."""
    sums = sum_columns(gradient)
    distance_sums = distance_sums.type_as(sums)  # the module may have moved
    norms: Tensor = torch.linalg.vector_norm(sums) * torch.linalg.vector_norm(distance_sums, dim=1)
    return ((distance_sums * sums).sum(1) > MIN_COSINE * norms).any()
