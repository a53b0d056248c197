"""Federated training that aggregates each block of a model from the sites that trained it."""

from blockfed import platform_check  # noqa: F401 (it must run before the other imports)
from blockfed.client.fetch import VersionUnavailableError
from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.frozen_base import ChangedConstantError
from blockfed.operator.operator import Operator
from blockfed.protocol.errors import RefusalReason, RequestError, UpdateRefusedError
from blockfed.protocol.sites import Outcome
from blockfed.site.client import Client, Submission
from blockfed.site.dry_run import DryRun, UpdatePreview
from blockfed.site.error_reports import report_error
from blockfed.site.privacy.policy import PolicyError
from blockfed.site.rounds import RoundInfo
from blockfed.site.statistics import report_statistics
from blockfed.site.submission.cancellation import UpdateCancelledError

__all__ = [
    "BlockfedError",
    "ChangedConstantError",
    "Client",
    "ConfigurationError",
    "DryRun",
    "Operator",
    "Outcome",
    "PolicyError",
    "RefusalReason",
    "RequestError",
    "RoundInfo",
    "Submission",
    "UpdateCancelledError",
    "UpdatePreview",
    "UpdateRefusedError",
    "Version",
    "VersionUnavailableError",
    "report_error",
    "report_statistics",
]
