"""Federated training that aggregates each block of a model from the sites that trained it."""

from blockfed import platform_check  # noqa: F401 (it must run before the other imports)
from blockfed.client.client import Client, Submission
from blockfed.client.fetch import VersionUnavailableError
from blockfed.client.operator import Operator
from blockfed.client.policy import PolicyError
from blockfed.client.rounds import RoundInfo
from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.protocol.errors import RefusalReason, RequestError, UpdateRefusedError
from blockfed.protocol.sites import Outcome

__all__ = [
    "BlockfedError",
    "Client",
    "ConfigurationError",
    "Operator",
    "Outcome",
    "PolicyError",
    "RefusalReason",
    "RequestError",
    "RoundInfo",
    "Submission",
    "UpdateRefusedError",
    "Version",
    "VersionUnavailableError",
]
