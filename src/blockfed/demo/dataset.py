"""The examples of every site of a simulated federation."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from numpy.typing import NDArray

Arrays = Mapping[str, NDArray[Any]]


@dataclass(frozen=True)
class Examples:
    """Arrays with one row per example."""

    inputs: Arrays  # by modality
    labels: Arrays  # by task, one binary column per output

    def __len__(self) -> int:
        return len(next(iter(self.labels.values())))


@dataclass(frozen=True)
class Site:
    index: int
    training_examples: Examples
    test_examples: Examples | None  # None: the site takes no part in evaluation
    step_count: int = 8  # local optimizer steps per update
    weight_multiplier: float = 1

    @property
    def name(self) -> str:
        return f"hospital-{self.index:03}"

    @property
    def modalities(self) -> tuple[str, ...]:
        return tuple(self.training_examples.inputs)
