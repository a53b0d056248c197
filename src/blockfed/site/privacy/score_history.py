"""Lets the same examples' scores leave at most once for a version. See journal/pooled-results.md.

The servers could refuse a second report only after they had seen its difference from the first.
"""

import base64
import hashlib
import zlib
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from blockfed.model.manifest import VersionId
from blockfed.model.record import Record
from blockfed.model.scores import GRID_SIZE, ScoreReport
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.site.privacy.score_histograms import FINE_STEP_COUNT, ScoredExamples
from blockfed.storage.files import create_directory, hold_file_lock
from blockfed.storage.records import read_record, write_record

DIRECTORY_NAME = "score-reports"  # a directory for each version, with a file for each finding
MIN_EXPECTED_EXCESS = 10  # below it, the scores are too tied to identify examples
MAX_EXCESS_FRACTION = 0.2  # of the expected excess
FINE_GRID_SIZE = GRID_SIZE * FINE_STEP_COUNT
COUNT_DTYPE = "<i4"


class _StoredReport(Record):
    """Only `report` leaves the site."""

    finding: str
    report: ScoreReport
    packed_counts: str  # the result of `_count_examples`, with zlib and Base64

    def unpack_counts(self) -> NDArray[Any]:
        content = zlib.decompress(base64.b64decode(self.packed_counts))
        return np.frombuffer(content, COUNT_DTYPE).reshape(2, FINE_GRID_SIZE)


def select_first_report(
    site_directory: Path,
    version: VersionId,
    examples: ScoredExamples,
    report: ScoreReport,
    *,
    is_preview: bool,
) -> ScoreReport:
    """Return the stored report on the finding, or else `report`, which a preview does not store.

    Raises `UpdateRefusedError` if another finding of `version` has the same examples.
    """
    root = site_directory / DIRECTORY_NAME
    directory = root / f"{version.number}-{version.digest[:16]}"
    path = directory / f"{hashlib.sha256(examples.finding.encode()).hexdigest()[:16]}.json"
    counts = _count_examples(examples)

    def find_report() -> ScoreReport | None:
        if path.exists():
            return read_record(path, _StoredReport).report
        for earlier in (read_record(x, _StoredReport) for x in sorted(directory.glob("*.json"))):
            if _has_same_examples(earlier, report, counts):
                raise UpdateRefusedError(
                    RefusalReason.DUPLICATE_UPDATE,
                    f"the scores of {examples.finding!r} were not sent: this site has reported the "
                    f"same examples' scores and labels as {earlier.finding!r} for version "
                    f"{version.number}, and the difference could reveal a small cell. Report them "
                    "under one name; a report with subgroups also gives the total",
                )
        return None

    if is_preview:
        return find_report() or report
    with hold_file_lock(create_directory(root) / "lock"):
        if first_report := find_report():
            return first_report
        packed = base64.b64encode(zlib.compress(counts.tobytes())).decode()
        create_directory(directory)
        write_record(
            path, _StoredReport(finding=examples.finding, report=report, packed_counts=packed)
        )
    return report


def _count_examples(examples: ScoredExamples) -> NDArray[Any]:
    """Return the counts by label and fine position, which depend on no row order or subgroup."""
    indexes = examples.labels * FINE_GRID_SIZE + examples.fine_positions
    return np.bincount(indexes, minlength=2 * FINE_GRID_SIZE).astype(COUNT_DTYPE).reshape(2, -1)


def _has_same_examples(earlier: _StoredReport, report: ScoreReport, counts: NDArray[Any]) -> bool:
    """Return whether the larger set of examples has all of the smaller one, except a small cell."""
    smaller, larger = sorted((counts, earlier.unpack_counts()), key=np.sum)
    excess = int((smaller - larger).clip(0).sum())
    # Good-Turing: an unrelated example is absent from `larger` as often as its own are unique.
    expected_excess = float(smaller.sum() * (larger == 1).sum() / larger.sum())
    minimum = max(report.min_cell_count, earlier.report.min_cell_count)
    if expected_excess >= MIN_EXPECTED_EXCESS:
        return excess < min(minimum, MAX_EXCESS_FRACTION * expected_excess)
    # Tied scores can be equal by chance, and an equal report has no difference to reveal.
    size_difference = int(larger.sum() - smaller.sum())
    return excess == 0 and size_difference < 2 * minimum and report != earlier.report
