"""Builds, authorizes and sends a site's report for the data check."""

import asyncio
import os
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from pydantic import ValidationError

from blockfed.client.fetch import fetch_profile
from blockfed.client.session import Session
from blockfed.client.site_directory import SiteDirectory, select_study
from blockfed.model.record import describe_validation_error
from blockfed.model.schema import format_names
from blockfed.protocol.statistics import REPORT_STATISTICS, StatisticsReport
from blockfed.site.privacy.policy import PolicyFile, SitePolicy
from blockfed.site.privacy.summaries import StatisticsError, convert_values, round_count
from blockfed.site.privacy.summary_history import (
    SummaryHistory,
    read_history,
    release_summaries,
    write_history,
)
from blockfed.site.submission.egress import EgressGuard
from blockfed.site.updates.counts import (
    compute_block_counts,
    validate_count,
    validate_trained_counts,
)
from blockfed.storage.files import hold_file_lock
from blockfed.transport.leader import LeaderClient

LOCK_FILE_NAME = "statistics.lock"

Bins = Mapping[str, Sequence[float]]


class PreparedReport(NamedTuple):
    report: StatisticsReport
    history: SummaryHistory
    policy_file: PolicyFile
    base_history: SummaryHistory  # the reports from which this one differs by enough examples
    prepare_again: Callable[[], "PreparedReport"]


def report_statistics(
    site_directory: str | os.PathLike[str],
    example_counts: Mapping[str, int],
    features: Mapping[str, Any] | None = None,
    *,
    bins: Bins | None = None,
    study: str | None = None,
    timeout: float | None = None,
) -> StatisticsReport:
    """Like `Client.report_statistics`, for a script whose PyTorch loop or callback has the client.

    Call it on one rank, with the values of the whole site.
    """
    directory = select_study(site_directory, study).study_path.absolute()
    with _StatisticsSession(directory) as session:
        prepared = prepare_report(directory, example_counts, features, bins)
        return session.send_report(prepared, timeout)


class _StatisticsSession(Session):
    def send_report(self, prepared: PreparedReport, timeout: float | None) -> StatisticsReport:
        directory = self._paths.study_path
        return self.run_coroutine(send_report(self._leader, directory, prepared), timeout)


def prepare_report(
    site_directory: Path,
    example_counts: Mapping[str, int],
    features: Mapping[str, Any] | None,
    bins: Bins | None,
) -> PreparedReport:
    """Apply the site's policy. This neither sends nor logs anything."""
    features, bins = {} if features is None else dict(features), bins or {}
    policy_file = PolicyFile(site_directory)
    policy_file.check_study()
    policy_file.check_statistics(features)
    if names := bins.keys() - features.keys():
        raise StatisticsError(f"bins has the keys {format_names(names)}, which features lacks")
    policy, base_history = policy_file.policy, read_history(site_directory)
    try:
        arrays = {name: convert_values(name, values) for name, values in features.items()}
        summaries, history = release_summaries(base_history, arrays, bins, policy)
        counts = _release_counts(example_counts, policy)
        report = StatisticsReport(example_counts=counts, features=summaries)
    except ValidationError as error:
        raise StatisticsError(f"invalid statistics: {describe_validation_error(error)}") from None
    prepare_again = partial(prepare_report, site_directory, example_counts, features, bins)
    return PreparedReport(report, history, policy_file, base_history, prepare_again)


async def send_report(
    leader: LeaderClient, site_directory: Path, prepared: PreparedReport
) -> StatisticsReport:
    async def check_policy(request: StatisticsReport) -> StatisticsReport:
        if (await asyncio.to_thread(PolicyFile, site_directory)).policy != policy_file.policy:
            policy_file.refuse_egress(
                "the policy has changed", "Report again, under the new limits"
            )
        return request

    schema = (await fetch_profile(leader)).layout.schema
    counts = compute_block_counts(schema, prepared.report.example_counts)
    trained_counts = validate_trained_counts(schema, prepared.report.example_counts)
    features = await asyncio.to_thread(_record_release, site_directory, prepared)
    policy = (policy_file := prepared.policy_file).policy
    allowed_blocks = counts if policy.allowed_blocks is None else policy.allowed_blocks
    report = prepared.report.replace(
        features=features,
        block_counts={block: n for block, n in counts.items() if n and block in allowed_blocks},
        trained_counts=trained_counts,
    )
    await asyncio.to_thread(EgressGuard(site_directory).log_statistics, policy_file, report)
    await leader.call(REPORT_STATISTICS, report, None, check_policy)
    return report


def _record_release(site_directory: Path, prepared: PreparedReport) -> Mapping[str, Any]:
    """Return the features' summaries, which take a concurrent report into account."""
    with hold_file_lock(SiteDirectory(site_directory).root / LOCK_FILE_NAME):
        if read_history(site_directory) != prepared.base_history:
            prepared = prepared.prepare_again()
        write_history(site_directory, prepared.history)
    return prepared.report.features


def _release_counts(example_counts: Mapping[str, int], policy: SitePolicy) -> dict[str, int]:
    if policy.differential_privacy:  # the true counts depend on each patient
        return dict(policy.differential_privacy.example_counts)
    counts = {k: validate_count(f"example_counts[{k!r}]", n) for k, n in example_counts.items()}
    return {name: round_count(count, policy) for name, count in counts.items()}
