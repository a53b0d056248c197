"""Tools that test a real cluster."""

from blockfed.testing.cluster import LocalCluster, LocalNode

__all__ = ["LocalCluster", "LocalNode"]
