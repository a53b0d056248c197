"""The request handlers of the leader. `coordinator.service` maps each endpoint to one."""

from blockfed.server.coordinator.api import (
    activity,
    budget,
    commits,
    control,
    evaluation,
    leases,
    masking,
    membership,
    names,
    persistence,
    rounds,
    statistics,
    status,
    study,
    updates,
    versions,
)

__all__ = [
    "activity",
    "budget",
    "commits",
    "control",
    "evaluation",
    "leases",
    "masking",
    "membership",
    "names",
    "persistence",
    "rounds",
    "statistics",
    "status",
    "study",
    "updates",
    "versions",
]
