"""The command that reports a site's evaluation of a fetched file."""

from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.exchange import WaitOption, open_client, parse_assignments
from blockfed.cli.options import SiteDirectoryArgument
from blockfed.errors import ConfigurationError
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.site.exchange import read_version_id


def report_evaluation(
    site_directory: SiteDirectoryArgument,
    fetched_file: Annotated[Path, typer.Argument(help="The file that `blockfed fetch` wrote.")],
    metric: Annotated[list[str], typer.Option(metavar="NAME=X", help="A result. Repeatable.")],
    count: Annotated[
        list[str], typer.Option(metavar="NAME=N", help="The examples of each metric. Repeatable.")
    ],
    timeout: WaitOption = None,
) -> None:
    """Report the metrics of a fetched version on this site's examples."""
    metrics = parse_assignments("--metric", metric, float)
    example_counts = parse_assignments("--count", count, int)
    if (version := read_version_id(fetched_file)) is None:
        raise ConfigurationError(
            f"{fetched_file} names no version; pass the file that `blockfed fetch` wrote"
        )
    with open_client(site_directory, timeout) as client:
        refusal = None
        try:
            client.report_evaluation(version, metrics, example_counts, timeout=timeout)
        except UpdateRefusedError as error:  # final, so the request must not be offered again
            refusal = error
        for request in client.list_evaluation_requests(timeout):
            if request.version_number == version.number:
                client.finish_evaluation_request(request)
    if refusal:
        raise refusal
    print(f"Recorded the evaluation of version {version.number}.")
