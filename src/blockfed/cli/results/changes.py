"""The operator's commands that request an evaluation and exclude a wrong one."""

import time
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import print_json, print_result
from blockfed.cli.results.tables import print_site_results
from blockfed.cli.versions import resolve_version
from blockfed.model.schema import format_names
from blockfed.operator.operator import Operator
from blockfed.protocol.membership import SiteState

POLL_SECONDS = 1

RequiredVersion = Annotated[str, typer.Argument(help="A number or a name.")]


def evaluate_version(
    version: RequiredVersion,
    wait: Annotated[
        float, typer.Option(min=0, help="Seconds to wait until every site has a report on it.")
    ] = 0,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Ask the sites to evaluate a retained version, and show their results so far."""
    with Operator(directory) as operator:
        number = resolve_version(operator, version, timeout) or 0
        operator.request_evaluation(number, timeout)
        sites = operator.get_registry(timeout).sites
        names = {site.name for site in sites if site.state is SiteState.ENROLLED}
        deadline = time.monotonic() + wait
        while True:
            results = operator.get_site_results(number, timeout)
            missing_sites = sorted(names - {result.site for result in results})
            if not missing_sites or time.monotonic() >= deadline:
                break
            time.sleep(POLL_SECONDS)
    if as_json:
        print_json({"version_number": number, "results": results, "missing_sites": missing_sites})
        return
    print_site_results({number: results})
    if missing_sites:
        print(f"No report yet from {format_names(missing_sites)}.")
    print(
        f"Each job evaluates version {number} at its next start or version. See the results with "
        f"`blockfed version compare --by-site --version {number}`."
    )


def exclude_report(
    version: RequiredVersion,
    site: Annotated[str, typer.Argument(help="The site whose report is wrong.")],
    metric: Annotated[str | None, typer.Option(help="Default: every metric.")] = None,
    first: Annotated[
        int | None, typer.Option("--from", min=0, help="Also the versions from this number on.")
    ] = None,
    undo: Annotated[bool, typer.Option("--undo", help="Include the reports again.")] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Omit a site's evaluation from the means, the best version and the stopping rule."""
    with Operator(directory) as operator:
        number = resolve_version(operator, version, timeout) or 0
        operator.exclude_report(
            site, number, metric, first_number=first, undo=undo, timeout=timeout
        )
        evaluation = operator.get_evaluation(number, timeout)
    versions = f"version {number}" if first is None else f"versions {first} to {number}"
    verb = "include" if undo else "omit"
    text = f"The means of {versions} {verb} the {metric or 'reports'} of {site!r}."
    print_result({"version_number": number, "evaluation": evaluation}, text, as_json)
