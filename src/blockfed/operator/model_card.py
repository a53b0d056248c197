"""A version's model card: its identity, evaluation, lineage and contributors."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import astuple, dataclass, field, replace
from datetime import UTC, datetime

from blockfed.model.evaluation import Summaries
from blockfed.model.version import VersionRecord
from blockfed.operator.lineage import list_counted_updates, list_untrained_blocks, walk_lineage
from blockfed.operator.session import OperatorSession


@dataclass(frozen=True)
class LineageRange:
    first_version: int
    last_version: int
    rollback_of: int | None  # the version that `first_version` restores


@dataclass(frozen=True)
class Contributor:
    site: str
    update_count: int
    example_count: int  # the sum over the updates, so an example counts once for each


@dataclass(frozen=True)
class BlockSummary:
    revision: int
    first_version: int  # above 0 if the block was appended
    site_count: int
    update_count: int
    example_count: int
    contributors: list[Contributor]  # empty if the card omits site names


@dataclass(frozen=True)
class ModelCard:
    federation: str
    number: int
    digest: str
    names: list[str]
    created_at: float  # Unix time
    evaluation: Summaries
    lineage: list[LineageRange]  # oldest first
    blocks: dict[str, BlockSummary]
    lost_versions: list[int] = field(default_factory=list)  # ancestors without a record
    untrained_blocks: list[str] = field(default_factory=list)  # with their initial parameters

    def render_markdown(self) -> str:
        created = f"{datetime.fromtimestamp(self.created_at, UTC):%F %T} UTC"
        identity = self.number, ", ".join(self.names), created, self.digest
        metrics = [
            (name, f"{m.mean:.6g}", m.site_count, m.example_count)
            for name, m in self.evaluation.items()
        ]
        parts = [
            f"# {_escape_text(self.federation)}, version {self.number}",
            _render_table(("Version", "Names", "Created", "Digest"), [identity]),
            "## Evaluation",
            "Each mean is weighted by the examples that the sites reported.",
            _render_table(("Metric", "Mean", "Sites", "Examples"), metrics),
            "## Lineage",
            "The values descend from these versions. Rollbacks discarded any others.",
            _render_table(("From", "To", "Restores"), map(astuple, self.lineage)),
            "## Blocks",
            "The counts cover the whole lineage. An example counts once in each update.",
            _render_table(
                ("Block", "Revision", "Since version", "Sites", "Updates", "Examples"),
                (
                    (
                        name,
                        b.revision,
                        b.first_version,
                        b.site_count,
                        b.update_count,
                        b.example_count,
                    )
                    for name, b in self.blocks.items()
                ),
            ),
        ]
        if self.untrained_blocks:
            names = _escape_text(", ".join(self.untrained_blocks))
            parts.insert(
                2, f"**Untrained blocks,** whose parameters have their initial values: {names}."
            )
        if self.lost_versions:
            parts.append(
                f"The records of versions {self.lost_versions} are lost. The lineage and the "
                "counts omit them, and assume that none was a rollback."
            )
        for name, block in self.blocks.items():
            if block.contributors:
                rows = map(astuple, block.contributors)
                parts.append(f"### Contributors to {_escape_text(name)}")
                parts.append(_render_table(("Site", "Updates", "Examples"), rows))
        return "\n\n".join(parts) + "\n"


def build_model_card(
    operator: OperatorSession, number: int | None, has_site_names: bool, timeout: float | None
) -> ModelCard:
    status, lost_numbers = operator.get_status(timeout), list[int]()
    number = status.latest.number if number is None else number
    newest = operator.get_record(number, timeout)

    def find_record(number: int) -> VersionRecord | None:
        if (record := operator.find_record(number, timeout)) is None:
            lost_numbers.append(number)
        return record

    ranges: list[LineageRange] = []
    first_versions: dict[str, int] = {}
    update_counts: dict[str, Counter[str]] = defaultdict(Counter)  # by block, then by site
    example_counts: dict[str, Counter[str]] = defaultdict(Counter)
    for record, blocks in walk_lineage(find_record, newest):
        current, source = record.manifest.number, record.manifest.rollback_of
        if ranges and (ranges[-1].first_version, ranges[-1].rollback_of) == (current + 1, None):
            ranges[-1] = replace(ranges[-1], first_version=current, rollback_of=source)
        else:
            ranges.append(LineageRange(current, current, source))
        first_versions |= dict.fromkeys(blocks, current)
        for block, update in list_counted_updates(record.ledger):
            if block in blocks:
                update_counts[block][update.site] += 1
                example_counts[block][update.site] += update.example_counts[block]

    def summarize_block(name: str, revision: int) -> BlockSummary:
        updates, examples = update_counts[name], example_counts[name]
        sites = sorted(updates) if has_site_names else []
        contributors = [Contributor(site, updates[site], examples[site]) for site in sites]
        totals = len(updates), updates.total(), examples.total()
        return BlockSummary(revision, first_versions[name], *totals, contributors)

    return ModelCard(
        federation=status.federation,
        number=number,
        digest=newest.digest,
        names=sorted(name for name, n in status.version_names.items() if n == number),
        created_at=newest.manifest.created_at,
        evaluation={
            name: summary if has_site_names else summary.remove_outlier_fields()
            for name, summary in operator.get_evaluation(number, timeout).items()
        },
        lineage=ranges[::-1],
        blocks={
            name: summarize_block(name, e.revision) for name, e in newest.manifest.blocks.items()
        },
        lost_versions=sorted(lost_numbers),
        untrained_blocks=list_untrained_blocks(
            operator, operator.fetch_layout(timeout), newest, timeout
        ),
    )


def _render_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    cells = [["" if value is None else _escape_text(str(value)) for value in row] for row in rows]
    lines = (f"| {' | '.join(row)} |" for row in (headers, ["---"] * len(headers), *cells))
    return "\n".join(lines) if cells else "None."


def _escape_text(text: str) -> str:
    """Return one line of Markdown that renders as `text`, which a site may have chosen."""
    text = "".join(character if character.isprintable() else " " for character in text)
    return re.sub(r"[\\`*_{}\[\]<>#|&~$@!]|:(?![0-9]{2})|(?<=www)\.", r"\\\g<0>", text)
