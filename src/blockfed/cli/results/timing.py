"""Commands that show where a round's time went, and the servers' traffic."""

from datetime import date, timedelta
from typing import Annotated

import typer
from rich import filesize

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
    parse_positive_number,
)
from blockfed.cli.output import format_time, print_json, print_table
from blockfed.model.text import escape_text
from blockfed.operator.operator import Operator
from blockfed.protocol.monitoring import RETAINED_DAY_COUNT, Phase, RoundTiming, Traffic

TRAFFIC_HEADERS = ("From sites", "To sites", "In region", "Across regions")


def show_timing(
    number: Annotated[
        int | None, typer.Argument(metavar="[VERSION]", min=0, help="Default: the last round's.")
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show a round's phases, its bytes, and its slowest machine and sites."""
    with Operator(directory) as operator:
        timing = operator.get_round_timing(number, timeout)
    if as_json:
        print_json(timing)
    else:
        _print_timing(timing)


def show_usage(
    days: Annotated[
        int, typer.Option(min=1, max=RETAINED_DAY_COUNT, help="Up to and including today, in UTC.")
    ] = 30,
    price_per_gb: Annotated[
        float | None,
        typer.Option(
            parser=parse_positive_number,
            metavar="PRICE",
            help="Of each 10^9 bytes that leave a region, for sites or other regions.",
        ),
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show the servers' traffic by day, study and region, and its cost."""
    with Operator(directory) as operator:
        report = operator.get_usage(days, timeout)
    rows, total = [], Traffic()
    for day in report.days:
        for region, traffic in sorted(day.regions.items()):
            day_text = str(date(1970, 1, 1) + timedelta(day.day))
            rows.append(({"day": day_text, "study": report.study_name, "region": region}, traffic))
            total = total.add_traffic(traffic)

    def compute_cost(traffic: Traffic) -> float | None:
        return price_per_gb and traffic.outbound_bytes / 1e9 * price_per_gb

    def describe_traffic(traffic: Traffic) -> dict[str, object]:
        return {f"{name}_bytes": count for name, count in traffic} | {"cost": compute_cost(traffic)}

    def format_traffic(traffic: Traffic) -> list[str]:
        costs = [f"{compute_cost(traffic):,.2f}"] if price_per_gb else []
        return [*(filesize.decimal(count) for _, count in traffic), *costs]

    if as_json:
        descriptions = [{**keys, **describe_traffic(traffic)} for keys, traffic in rows]
        print_json({"rows": descriptions, "total": describe_traffic(total)})
        return
    cells = [(*keys.values(), *format_traffic(traffic)) for keys, traffic in rows]
    headers = ["Day", "Study", "Region", *TRAFFIC_HEADERS, *(["Cost"] if price_per_gb else [])]
    print_table(headers, [*cells, ("Total", "", "", *format_traffic(total))])


def _print_timing(timing: RoundTiming) -> None:
    print(
        f"Round {timing.version_number} took {timing.total_seconds:,.1f} s from "
        f"{format_time(timing.started_at)}, with {timing.site_count:,} updates. Sites uploaded "
        f"{filesize.decimal(timing.uploaded_bytes)}, and have downloaded "
        f"{filesize.decimal(timing.downloaded_bytes)}.\n"
    )
    rows: list[tuple[object, ...]] = []
    for phase in Phase:
        if phase is Phase.DOWNLOAD_STARTED:
            rows.append(("Version computed", "", "", "", f"{timing.computed_seconds:,.2f}"))
            rows.append(("Version committed", "", "", "", f"{timing.committed_seconds:,.2f}"))
        if times := timing.phases.get(phase):
            seconds = times.median_seconds, times.p90_seconds, times.last_seconds
            rows.append((phase.label, times.site_count, *(f"{value:,.2f}" for value in seconds)))
    print_table(("Seconds until", "Sites", "50%", "90%", "Last"), rows)
    if machine := timing.slowest_machine:
        print(
            f"\nThe slowest machine was {escape_text(machine.name)}. A typical site's transfers "
            f"ended {machine.delay_seconds:,.2f} s later there than with the others."
        )
    if timing.slowest_sites:
        print()
        print_table(
            ("Slowest sites", "Upload, s", "Download, s", "The upload's limit"),
            (
                (
                    site.name,
                    f"{site.upload_seconds:,.2f}",
                    "none" if site.download_seconds is None else f"{site.download_seconds:,.2f}",
                    "the servers" if site.is_limited_by_servers else "the site or its link",
                )
                for site in timing.slowest_sites
            ),
        )
