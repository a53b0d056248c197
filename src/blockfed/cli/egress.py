"""The command that shows and verifies a site's egress log."""

from collections import deque
from typing import Annotated

import typer

from blockfed.cli.options import JsonOption, SiteDirectoryArgument
from blockfed.cli.output import print_json
from blockfed.client.connection import CONNECTION_FILE_NAME
from blockfed.errors import ConfigurationError
from blockfed.model.text import escape_text
from blockfed.site.dry_run import format_values
from blockfed.site.privacy.egress_log import INITIAL_DIGEST, EgressLogError, LogLine, read_log


def show_egress_log(
    site_directory: SiteDirectoryArgument,
    last: Annotated[
        int | None, typer.Option(min=0, help="Show only this many lines. All are verified.")
    ] = None,
    expected_digest: Annotated[
        str | None, typer.Option(help="Fail unless the log has this earlier last digest.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """At a hospital: verify and show the log of what the site has sent. Opens no socket."""
    if not (site_directory / CONNECTION_FILE_NAME).exists():
        raise ConfigurationError(f"{site_directory} has no {CONNECTION_FILE_NAME}, so is no site")
    lines: deque[LogLine] = deque(maxlen=last)
    digest, digests, record_count = INITIAL_DIGEST, {INITIAL_DIGEST}, 0
    for line in read_log(site_directory):
        lines.append(line)
        digests.add(digest := line.digest)
        record_count += line.record is not None
    if expected_digest is not None and expected_digest.strip().lower() not in digests:
        raise EgressLogError(
            f"no line has the digest {expected_digest!r}, so the log was truncated or rewritten"
        )
    if as_json:
        shown_lines = [line._asdict() for line in lines]
        print_json({"record_count": record_count, "last_digest": digest, "lines": shown_lines})
        return
    for line in lines:
        print(f"{line.number}. {escape_text(_describe_line(line))}")
    print(f"The hash chain is intact. Records: {record_count}. Last digest: {digest}")


def _describe_line(line: LogLine) -> str:
    if (record := line.record or line.partial_record) is None:
        return "an incomplete line, as a crash before sending leaves it"
    parts = [f"{record.time:%F %T} UTC, {'resumed ' * record.is_resumed}{record.kind}"]
    if record.study:
        parts.append(f"study {record.study}")
    if declaration := record.declaration:
        parts[0] += f" {declaration.update_id} from version {declaration.base.number}"
    if destination := record.destination:
        parts[0] += f" of update {destination.update_id} to region {destination.region}"
    if evaluation := record.evaluation:
        parts[0] += f" of version {evaluation.version.number}"
    if evaluation and evaluation.scores:
        counts = {name: report.example_count for name, report in evaluation.scores.items()}
        parts.append(f"examples in histograms of scores: {format_values(counts)}")
    elif message := declaration or evaluation:
        parts.append(f"examples: {format_values(message.example_counts)}")
        parts.append(f"metrics: {format_values(message.metrics)}")
    if report := record.statistics:
        parts.append(f"examples: {format_values(report.example_counts)}")
        parts.append(f"features: {', '.join(report.features) or 'none'}")
    if record.kind == "update":
        parts.append(f"{record.payload_bytes:,} bytes")
    if declaration and declaration.script_digest:
        parts.append(f"script {declaration.script_digest[:12]}")
    if record.error_class:
        parts.append(record.error_class)
    if record.fault:
        parts.append(f"{record.fault.reason}: {record.fault.detail}")
    if record.epsilon is not None:
        parts.append(f"epsilon {record.epsilon:.3f}")
    if line.partial_record:
        parts.append("its digest is missing, after a crash or an edit, so it may have been sent")
    return "; ".join([*parts, f"policy {record.policy_digest[:12]}"])
