"""The merge of `join_continuously`, for sites that train as one stack and have no module."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from blockfed.demo.dataset import Arrays
from blockfed.torch.loops.round_state import CARRY_FACTOR


@dataclass(frozen=True)
class Start:
    """The values from which a site trains in a round."""

    tensors: Arrays
    first_bases: dict[str, int]  # by shared block: the version on which its progress started


@dataclass(frozen=True)
class Progress:
    """A site's state when the next version arrives. Its update was `snapshot - base`."""

    base_number: int
    first_bases: dict[str, int]
    base: Arrays
    snapshot: Arrays
    live: Arrays

    def merge_version(
        self,
        number: int,
        version: Arrays,
        names_by_block: Mapping[str, Sequence[str]],
        max_staleness: int,
    ) -> Start:
        """Keep each held block, and carry a part of the training since the snapshot in the rest."""
        tensors, first_bases = dict(version), dict.fromkeys(self.first_bases, number)
        if number - self.base_number > max_staleness + 1:
            return Start(tensors, first_bases)
        for block, first_base in self.first_bases.items():
            names = names_by_block[block]
            is_held = all(np.array_equal(version[name], self.base[name]) for name in names)
            if is_held and number - first_base <= max_staleness:
                tensors |= {name: self.live[name] for name in names}
                first_bases[block] = first_base
            else:
                for name in names:
                    change = self.live[name] - self.snapshot[name]
                    tensors[name] = version[name] + CARRY_FACTOR * change
        return Start(tensors, first_bases)
