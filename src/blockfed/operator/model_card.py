"""A version's model card: its identity, evaluation, lineage and contributors."""

import base64
import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import astuple, dataclass, field, replace
from datetime import UTC, datetime

from pydantic import JsonValue

from blockfed.model.evaluation import Summaries, format_site_values
from blockfed.model.manifest import BlockEntry
from blockfed.model.scores import PooledResult
from blockfed.model.version import VersionRecord
from blockfed.operator.audit import list_actions
from blockfed.operator.code import RolloutGroup, fetch_site_code, group_rollout
from blockfed.operator.lineage import list_counted_updates, list_untrained_blocks, walk_lineage
from blockfed.operator.pooled_results import (
    RESULT_HEADERS,
    describe_method,
    format_result,
    render_plots,
)
from blockfed.operator.session import OperatorSession
from blockfed.protocol.code.records import PUBLISH_COMMAND


@dataclass(frozen=True)
class LineageRange:
    first_version: int
    last_version: int
    rollback_of: int | None  # the version that `first_version` restores


@dataclass(frozen=True)
class HyperparameterRange:
    """Consecutive versions of the lineage that delivered the same values."""

    first_version: int
    last_version: int
    values: dict[str, JsonValue]


@dataclass(frozen=True)
class ScriptSummary:
    digest: str | None  # None: the updates named no script
    site_count: int
    update_count: int
    sites: list[str]  # empty if the card omits site names
    is_bundle: bool = False  # the operator has published it

    def format_row(self) -> tuple[object, ...]:
        kind = self.digest and ("bundle" if self.is_bundle else "script")
        counts = self.site_count, self.update_count
        return self.digest or "not reported", *counts, ", ".join(self.sites), kind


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
    round_count: int = 0  # in which it advanced
    min_examples: int = 0  # its current example threshold
    # The lowest threshold that its contributors' own minimums enforced in any of those rounds.
    site_min_examples: int = 0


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
    hyperparameters: list[HyperparameterRange] = field(default_factory=list)  # oldest first
    scripts: list[ScriptSummary] = field(default_factory=list)
    rollout: list[RolloutGroup] = field(default_factory=list)  # when the card was written
    excluded_report_counts: dict[str, int] = field(default_factory=dict)  # by metric
    pooled_results: list[PooledResult] = field(default_factory=list)

    def render_markdown(self) -> str:
        created = f"{datetime.fromtimestamp(self.created_at, UTC):%F %T} UTC"
        identity = self.number, ", ".join(self.names), created, self.digest
        metrics = [
            (
                name,
                f"{m.mean:.6g}",
                m.site_count,
                m.example_count,
                format_site_values(m.list_worst_sites(name)),
            )
            for name, m in self.evaluation.items()
            if not m.is_pooled
        ]
        parts = [
            f"# {_escape_text(self.federation)}, version {self.number}",
            _render_table(("Version", "Names", "Created", "Digest"), [identity]),
            "## Evaluation",
            *self._render_pooled_results(),
            "Each mean of the sites' own figures is weighted by the examples that they reported. "
            "A mean of AUCs is not the AUC over all examples, which can be much lower.",
            _render_table(
                ("Metric", "Mean of the sites", "Sites", "Examples", "Worst site"), metrics
            ),
            "## Lineage",
            "The values descend from these versions. Rollbacks discarded any others.",
            _render_table(("From", "To", "Restores"), map(astuple, self.lineage)),
            "## Hyperparameters",
            "Sites received these values with these versions, for the training that followed.",
            _render_table(
                ("From", "To", "Name", "Value"),
                (
                    (item.first_version, item.last_version, name, json.dumps(value))
                    for item in self.hyperparameters
                    for name, value in item.values.items()
                ),
            ),
            "## Training scripts",
            "Each site reported the digest of its own code, which shows mistakes, but not a "
            "dishonest site. A bundle's digest covers all of its files; a script's, only that one.",
            _render_table(
                ("Digest", "Sites", "Updates", "Site names", "Kind"),
                (s.format_row() for s in self.scripts),
            ),
            *self._render_rollout(),
            "## Blocks",
            "The counts cover the whole lineage. An example counts once in each update.",
            _render_table(
                ("Block", "Revision", "Since version", "Sites", "Updates", "Examples", "Rounds"),
                (
                    (
                        name,
                        b.revision,
                        b.first_version,
                        b.site_count,
                        b.update_count,
                        b.example_count,
                        b.round_count,
                    )
                    for name, b in self.blocks.items()
                ),
            ),
        ]
        for name, summary in self.evaluation.items():
            if omissions := summary.format_omissions():
                text = f"The figures of {name} do not count every report in full: {omissions}."
                parts.insert(parts.index("## Lineage"), _escape_text(text))
        if self.excluded_report_counts:
            counts = ", ".join(f"{n} of {name}" for name, n in self.excluded_report_counts.items())
            text = f"The operator has excluded reports: {_escape_text(counts)}."
            parts.insert(parts.index("## Lineage"), text)
        if rows := [
            (name, b.min_examples, b.site_min_examples)
            for name, b in self.blocks.items()
            if b.min_examples or b.site_min_examples
        ]:
            parts += [
                "## Example thresholds",
                "The sites' own minimums enforced the last column in every round of the lineage.",
                _render_table(("Block", "Current threshold", "Sites' minimum"), rows),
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
                cells = map(astuple, block.contributors)
                parts.append(f"### Contributors to {_escape_text(name)}")
                parts.append(_render_table(("Site", "Updates", "Examples"), cells))
        return "\n\n".join(parts) + "\n"

    def _render_pooled_results(self) -> list[str]:
        if not (results := self.pooled_results):
            return []
        rows = ((x.finding, *format_result(x)) for x in results)
        image = base64.b64encode(render_plots({self.number: results}).encode()).decode()
        return [
            "These results are over the examples of all sites together.",
            _render_table(("Finding", *(x[0].upper() + x[1:] for x in RESULT_HEADERS)), rows),
            describe_method(results),
            f"![ROC and calibration](data:image/svg+xml;base64,{image})",
        ]

    def _render_rollout(self) -> list[str]:
        if not self.rollout:
            return []
        rows = (
            (x.state.replace("_", " "), x.digest, x.site_count, ", ".join(x.sites))
            for x in self.rollout
        )
        return [
            "The rollout of the current bundle, when this card was written:",
            _render_table(("State", "Runs", "Sites", "Site names"), rows),
        ]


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
    round_counts: Counter[str] = Counter()  # manifests below feature level 4 have none
    site_minimums: dict[str, int] = {}  # by block
    value_ranges: list[HyperparameterRange] = []
    script_counts: dict[str | None, Counter[str]] = defaultdict(Counter)  # by digest, then by site
    for record, blocks in walk_lineage(find_record, newest):
        current, source = record.manifest.number, record.manifest.rollback_of
        if ranges and (ranges[-1].first_version, ranges[-1].rollback_of) == (current + 1, None):
            ranges[-1] = replace(ranges[-1], first_version=current, rollback_of=source)
        else:
            ranges.append(LineageRange(current, current, source))
        first_versions |= dict.fromkeys(blocks, current)
        values = record.manifest.hyperparameters
        if (
            value_ranges
            and value_ranges[-1].first_version == current + 1
            and json.dumps(value_ranges[-1].values) == json.dumps(values)  # 1 is not 1.0 or true
        ):
            value_ranges[-1] = replace(value_ranges[-1], first_version=current)
        elif values:
            value_ranges.append(HyperparameterRange(current, current, values))
        script_digests, minimums = {}, Counter[str]()  # by site, and by block
        for block, update in list_counted_updates(record.ledger):
            if block in blocks:
                script_digests[update.site] = update.script_digest
                minimums[block] = max(minimums[block], update.min_examples.get(block, 0))
                update_counts[block][update.site] += 1
                example_counts[block][update.site] += update.example_counts[block]
        site_minimums |= {k: min(n, site_minimums.get(k, n)) for k, n in minimums.items()}
        round_counts.update(
            name for name, h in record.ledger.blocks.items() if name in blocks and not h.hold_reason
        )
        for site, digest in script_digests.items():
            script_counts[digest][site] += 1

    def summarize_block(name: str, entry: BlockEntry) -> BlockSummary:
        updates, examples = update_counts[name], example_counts[name]
        sites = sorted(updates) if has_site_names else []
        contributors = [Contributor(site, updates[site], examples[site]) for site in sites]
        totals = len(updates), updates.total(), examples.total()
        return BlockSummary(
            entry.revision,
            first_versions[name],
            *totals,
            contributors,
            max(round_counts[name], entry.round_count),
            status.blocks[name].min_examples if name in status.blocks else 0,
            site_minimums.get(name, 0),
        )

    site_code = fetch_site_code(operator, timeout)
    actions = list_actions(operator, timeout) if site_code else []
    bundle_digests = [x.arguments["digest"] for x in actions if x.command == PUBLISH_COMMAND]
    has_exclusion = any(exclusion.has_version(number) for exclusion in status.report_exclusions)
    results = operator.get_site_results(number, timeout) if has_exclusion else []
    return ModelCard(
        excluded_report_counts=dict(Counter(x.metric for x in results if x.omission == "excluded")),
        federation=status.federation,
        number=number,
        digest=newest.digest,
        names=sorted(name for name, n in status.version_names.items() if n == number),
        created_at=newest.manifest.created_at,
        evaluation={
            name: summary if has_site_names else summary.remove_site_names()
            for name, summary in operator.get_evaluation(number, timeout).items()
        },
        pooled_results=operator.get_pooled_results(number, timeout=timeout),
        lineage=ranges[::-1],
        blocks={name: summarize_block(name, e) for name, e in newest.manifest.blocks.items()},
        hyperparameters=value_ranges[::-1],
        scripts=[
            ScriptSummary(
                digest,
                len(n),
                n.total(),
                sorted(n) if has_site_names else [],
                digest in bundle_digests,
            )
            for digest, n in script_counts.items()
        ],
        rollout=group_rollout(site_code, has_site_names),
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
