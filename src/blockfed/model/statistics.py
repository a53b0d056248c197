"""Finds the tensors of a model file that may be running statistics. See journal/model-files.md."""

import math
import re
from collections.abc import Collection, Mapping, Sequence

# The name suffixes of the left vector, the right vector and the weight of a spectral normalization.
SPECTRAL_NORM_SUFFIXES = (("_u", "_v", "_orig"), (".0._u", ".0._v", ".original"))
_LAYER_PARAMETER = re.compile(r"(^|[./])(weight|bias|kernel|w|b)(:0)?$")
_VARIANCE_WORD = re.compile(r"(?<![a-z])var(iance)?(?![a-z])")
_STATISTIC_NAME = re.compile(
    r"(?<![a-z])(running|moving|ema)_[^./]*$"
    r"|(cluster_size|embed_avg)$"  # of a vector quantizer's codebook
    r"|(^|[./])batch_stats[./]"  # Flax's collection
    r"|batch_?norm[^./]*[./](w_[12]|vars[./][23])$"  # numbered by Paddle and Keras 3
)


def get_buffer_key(tensor_name: str) -> str:
    """Return the metadata key that says, as "true" or "false", whether a tensor is a buffer."""
    return f"blockfed.is_buffer.{tensor_name}"


def find_spectral_norms(shapes: Mapping[str, Sequence[int]]) -> list[list[str]]:
    """Return the left vector's, the right vector's and the weight's name for each such layer."""
    layers = []
    for suffixes in SPECTRAL_NORM_SUFFIXES:
        for left_name in (name for name in shapes if name.endswith(suffixes[0])):
            names = [left_name.removesuffix(suffixes[0]) + suffix for suffix in suffixes]
            left, right, weight = (shapes.get(name, ()) for name in names)
            is_vector_pair = len(left) == len(right) == 1 and left[0] in weight
            if is_vector_pair and 0 < math.prod(weight) == left[0] * right[0]:
                layers.append(names)
    return layers


def find_possible_statistics(names: Collection[str]) -> set[str]:
    """Return each pair of a mean and a variance, and the other names of moving averages."""
    statistics = set(filter(_STATISTIC_NAME.search, names))
    for name in names:
        for match in _VARIANCE_WORD.finditer(name):
            mean_name = f"{name[: match.start()]}mean{name[match.end() :]}"
            if mean_name in names and not _LAYER_PARAMETER.search(name):
                statistics |= {name, mean_name}
    return statistics
