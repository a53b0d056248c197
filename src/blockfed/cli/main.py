"""The command tree, and the one place where errors become messages."""

import sys

import typer

from blockfed.cli import exchange, nodes, rounds, versions
from blockfed.cli.demo import run_demo
from blockfed.cli.simulate import simulate
from blockfed.cluster.process import EXPECTED_ERROR_STATUS
from blockfed.errors import BlockfedError

app = typer.Typer(
    help="Federated training that aggregates each block of a model from the sites that trained it.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)


def add_group(name: str, description: str) -> typer.Typer:
    group = typer.Typer(help=description, no_args_is_help=True)
    app.add_typer(group, name=name)
    return group


app.command("demo")(run_demo)
app.command("simulate")(simulate)
app.command("init")(nodes.init)
app.command("replica")(nodes.replica)
app.command("worker")(nodes.worker)
app.command("fetch")(exchange.fetch_version)
app.command("submit")(exchange.submit_update)
app.command("status")(rounds.show_status)

cluster_group = add_group("cluster", "Run the nodes.")
cluster_group.command("up")(nodes.cluster_up)

round_group = add_group("round", "Control the open round.")
round_group.command("close")(rounds.close_round)

version_group = add_group("version", "Inspect, export and restore versions.")
version_group.command("list")(versions.list_versions)
version_group.command("show")(versions.show_version)
version_group.command("export")(versions.export_version)
version_group.command("rollback")(versions.roll_back)


def main() -> None:
    try:
        app(prog_name="blockfed")
    except (BlockfedError, OSError) as error:  # OSError includes TimeoutError
        print(f"error: {error}", file=sys.stderr)
        sys.exit(EXPECTED_ERROR_STATUS)
