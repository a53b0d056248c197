"""What a void must not discard with the sums: that an update was accepted, and with what weight."""

import math
from typing import Annotated

from pydantic import Field

from blockfed.aggregation.weights import compute_weight_factor
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.record import OMIT_IF_EMPTY, Record
from blockfed.protocol.masks import Envelope
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.sites import Declaration

NORM_RELATIVE_TOLERANCE = 1e-3  # another worker's kernel may sum the squares in another order


class Acceptance(Record):
    update: AcceptedUpdate
    credential_id: str  # a site that is enrolled again does not inherit it
    round_number: int  # of the round that accepted the update
    weight_capacity: float | None  # of that round, with secure aggregation
    checksum: int | None = None  # of the accepted chunks
    # Unused. Releases up to 0.4.1 stored it.
    unsettled_mask: Annotated[str, OMIT_IF_EMPTY] = ""
    # Only its batch stores these.
    envelope: Annotated[Envelope | None, Field(exclude=True)] = None
    group_name: Annotated[str, Field(exclude=True)] = DEFAULT_GROUP_NAME
    allowed_regions: Annotated[tuple[str, ...] | None, Field(exclude=True)] = None

    def matches_declaration(self, declaration: Declaration) -> bool:
        """The update ID alone is the site's own claim, and could cover other blocks."""
        return (
            declaration.update_id == self.update.update_id
            and declaration.base.number == self.update.base_version
            and declaration.example_counts == self.update.example_counts
            and declaration.buffer_only_blocks == self.update.buffer_only_blocks
        )

    def matches_content(self, update: AcceptedUpdate, checksum: int) -> bool:
        """Return whether a resend with a matching declaration has what the guard has judged."""
        accepted = self.update
        return (
            self.checksum in (None, checksum)
            and update.step_count == accepted.step_count
            and update.applied_weights == accepted.applied_weights
            and _are_norms_close(update.norms, accepted.norms)
            and _are_norms_close(update.buffer_norms, accepted.buffer_norms)
        )

    def compute_weight_factor(self, round_number: int) -> float:
        """Return the factor of the accepted multiplier, at the staleness in `round_number`."""
        old, new = (
            compute_weight_factor(1, number - 1 - self.update.base_version)
            for number in (self.round_number, round_number)
        )
        return self.update.weight_factor * (new / old)


def _are_norms_close(norms: dict[str, float], other_norms: dict[str, float]) -> bool:
    return norms.keys() == other_norms.keys() and all(
        math.isclose(norm, other_norms[block], rel_tol=NORM_RELATIVE_TOLERANCE)
        for block, norm in norms.items()
    )
