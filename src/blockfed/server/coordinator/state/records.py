"""The previous location of `ClusterState`, which `replica.version_store` still imports."""

from blockfed.server.coordinator.records import ClusterState

__all__ = ["ClusterState"]
