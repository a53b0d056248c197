"""Builds a site's evaluation reports, and records which requests for one it has answered."""

from collections.abc import Mapping
from pathlib import Path

from pydantic import ValidationError

from blockfed.errors import BlockfedError
from blockfed.model.evaluation import RequestedEvaluation
from blockfed.model.manifest import VersionId
from blockfed.model.record import describe_validation_error
from blockfed.protocol.evaluation import EvaluationRequest
from blockfed.protocol.rounds import RoundStatus
from blockfed.site.privacy.policy import PolicyFile
from blockfed.site.privacy.score_histograms import ScoredExamples, build_score_report
from blockfed.site.privacy.score_history import select_first_report
from blockfed.site.updates.counts import validate_count

ANSWERED_FILE_NAME = "answered-requests"  # one ID on each line


def list_unanswered_requests(
    site_directory: Path, status: RoundStatus
) -> list[RequestedEvaluation]:
    path = site_directory / ANSWERED_FILE_NAME
    answered_ids = path.read_bytes().split() if path.exists() else []
    return [r for r in status.evaluation_requests if r.request_id.encode() not in answered_ids]


def record_answer(site_directory: Path, request: RequestedEvaluation) -> None:
    """It is not synced, because a lost line only repeats an evaluation."""
    with (site_directory / ANSWERED_FILE_NAME).open("a") as file:
        file.write(f"{request.request_id}\n")


def build_evaluation_request(
    version: VersionId, metrics: Mapping[str, float], example_count: int | Mapping[str, int]
) -> EvaluationRequest:
    """`example_count` applies to all `metrics`, or gives each one's count by its name."""
    if isinstance(example_count, Mapping):
        counts = {
            name: validate_count(f"example_count[{name!r}]", count)
            for name, count in example_count.items()
            if name in metrics
        }
    else:
        counts = dict.fromkeys(metrics, validate_count("example_count", example_count))
    if any(counts.values()):  # a task without examples has no weight in the mean
        metrics = {name: value for name, value in metrics.items() if counts.get(name) != 0}
        counts = {name: count for name, count in counts.items() if count}
    try:
        return EvaluationRequest(version=version, metrics=dict(metrics), example_counts=counts)
    except ValidationError as error:
        raise BlockfedError(f"invalid evaluation: {describe_validation_error(error)}") from None


def build_score_request(
    site_directory: Path, version: VersionId, examples: ScoredExamples, *, is_preview: bool = False
) -> tuple[EvaluationRequest, bool]:
    """Return the first report on the version and finding, and whether `examples` give the same.

    Raises `UpdateRefusedError` if another finding of the version has the same examples.
    """
    report = build_score_report(examples, PolicyFile(site_directory))
    first_report = select_first_report(
        site_directory, version, examples, report, is_preview=is_preview
    )
    scores = {examples.finding: first_report}
    request = EvaluationRequest(version=version, metrics={}, example_counts={}, scores=scores)
    return request, report == first_report
