"""The command tree, and the one place where errors become messages."""

import gc
import sys
from typing import Annotated

import typer

from blockfed.cli import (
    audit,
    backup,
    demo,
    enrollment,
    evaluation,
    exchange,
    initialize,
    monitoring,
    nodes,
    recovery,
    rounds,
    settings,
    simulate,
    sites,
    status,
    topology,
    versions,
)
from blockfed.errors import BlockfedError
from blockfed.protocol.versioning import PROTOCOL_VERSION, RELEASE
from blockfed.server.cluster.process import EXPECTED_ERROR_STATUS

app = typer.Typer(
    help="Federated training that aggregates each block of a model from the sites that trained it.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)


def print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"blockfed {RELEASE} (protocol version {PROTOCOL_VERSION})")
        raise typer.Exit


@app.callback()
def read_global_options(
    _: Annotated[
        bool,
        typer.Option(
            "--version", callback=print_version, help="Show the release and its protocol version."
        ),
    ] = False,
) -> None:
    pass


def add_group(name: str, description: str) -> typer.Typer:
    group = typer.Typer(help=description, no_args_is_help=True)
    app.add_typer(group, name=name)
    return group


app.command("demo")(demo.run_demo)
app.command("simulate")(simulate.run_simulation)
app.command("init")(initialize.create_federation)
app.command("replica")(nodes.start_replica)
app.command("worker")(nodes.start_worker)
app.command("fetch")(exchange.fetch_version)
app.command("submit")(exchange.submit_update)
app.command("report")(evaluation.report_evaluation)
app.command("status")(status.show_status)
app.command("dashboard")(monitoring.show_dashboard)
app.command("health")(status.check_health)
app.command("backup")(backup.create_backup)
app.command("restore")(backup.restore_replica)
app.command("gateway")(topology.configure_gateway)

node_group = add_group("node", "Add, replace or revoke a machine.")
node_group.command("add-worker")(topology.add_worker)
node_group.command("reissue")(topology.reissue_node)
node_group.command("revoke")(topology.revoke_node)

site_group = add_group("site", "Manage the sites, or join as one.")
site_group.command("invite")(sites.create_invitations)
site_group.command("join")(enrollment.join_with_token)
site_group.command("check")(enrollment.check_site)
site_group.command("list")(sites.list_sites)
site_group.command("update")(sites.update_site)
site_group.command("revoke")(sites.revoke_site)

cluster_group = add_group("cluster", "Run the nodes.")
cluster_group.command("up")(nodes.start_cluster)

round_group = add_group("round", "Control the open round.")
round_group.command("close")(rounds.close_round)
round_group.command("pause")(rounds.pause_rounds)
round_group.command("resume")(rounds.resume_rounds)

config_group = add_group("config", "Show and change the settings of a running cluster.")
config_group.command("show")(settings.show_config)
config_group.command("set")(settings.set_config)

version_group = add_group("version", "Inspect, export and restore versions.")
version_group.command("list")(versions.list_versions)
version_group.command("show")(versions.show_version)
version_group.command("compare")(versions.compare_versions)
version_group.command("export")(versions.export_version)
version_group.command("rollback")(versions.roll_back)
version_group.command("accept-loss")(recovery.accept_loss)
version_group.command("pin")(versions.pin_version)
version_group.command("unpin")(versions.unpin_version)
version_group.command("verify")(audit.verify_versions)

monitoring_group = add_group("monitoring", "Connect Prometheus or TensorBoard.")
monitoring_group.command("prometheus")(monitoring.configure_prometheus)
monitoring_group.command("tensorboard")(monitoring.export_tensorboard)

audit_group = add_group("audit", "List contributions and operator actions.")
audit_group.command("contributions")(audit.list_contributions)
audit_group.command("actions")(audit.list_actions)


def main() -> None:
    gc.freeze()  # later collections, including those at exit, skip the imported modules
    try:
        app(prog_name="blockfed")
    except (BlockfedError, OSError) as error:  # OSError includes TimeoutError
        print(f"error: {error}", file=sys.stderr)
        sys.exit(EXPECTED_ERROR_STATUS)
