"""The table of commands. A command's module is imported only to run or to list it."""

import functools
import pkgutil
from collections.abc import Callable, Sequence
from pathlib import Path

import typer

from blockfed.cli.studies.option import add_study_option
from blockfed.errors import MissingExtraError
from blockfed.storage.files import refuse_url

# By command: its module in this package, and its function.
COMMANDS = {
    "demo": "demo:run_demo",
    "simulate": "simulate:run_simulation",
    "init": "initialize:create_federation",
    "replica": "nodes:start_replica",
    "worker": "nodes:start_worker",
    "fetch": "exchange:fetch_version",
    "submit": "exchange:submit_update",
    "report": "evaluation:report_evaluation",
    "verify": "results.verification:verify_directory",
    "status": "status:show_status",
    "statistics": "quality.statistics:show_statistics",
    "usage": "results.timing:show_usage",
    "dashboard": "monitoring:show_dashboard",
    "health": "status:check_health",
    "backup": "backup:create_backup",
    "restore": "backup:restore_replica",
    "gateway": "topology:configure_gateway",
    "node add-worker": "topology:add_worker",
    "node reissue": "topology:reissue_node",
    "node revoke": "topology:revoke_node",
    "node announce": "authority.rotation:announce_replicas",
    "operator add": "authority.operators:add_operator",
    "operator list": "authority.operators:list_operators",
    "operator revoke": "authority.operators:revoke_operator",
    "authority rotate": "authority.rotation:rotate_authority",
    "authority status": "authority.rotation:show_authority_status",
    "authority retire": "authority.rotation:retire_authority",
    "site invite": "sites:create_invitations",
    "site join": "enrollment:join_with_token",
    "site check": "enrollment:check_site",
    "site mask-setup": "enrollment:configure_masking",
    "site log": "egress:show_egress_log",
    "site report-statistics": "quality.statistics:report_statistics",
    "site budget": "budget:show_budget",
    "site refresh": "authority.rotation:refresh_site",
    "site run": "code.site:run_site",
    "site code show": "code.site:show_code",
    "site code approve": "code.site:approve_code",
    "site code revoke": "code.site:revoke_code",
    "site list": "sites:list_sites",
    "site update": "sites:update_site",
    "site quarantine": "quality.agreement:quarantine_site",
    "site revoke": "sites:revoke_sites",
    "code publish": "code.bundles:publish_code",
    "code list": "code.bundles:list_code",
    "code export": "code.bundles:export_code",
    "code keygen": "code.bundles:create_key",
    "code sign": "code.bundles:sign_code",
    "code add-signature": "code.bundles:add_signature",
    "cluster up": "nodes:start_cluster",
    "cluster run": "trial:run_trial",
    "masks init": "masks:create_service",
    "masks node": "masks:start_node",
    "masks key": "masks:show_key",
    "masks add-site": "masks:add_site",
    "masks add-local-sites": "masks:add_local_sites",
    "masks remove-site": "masks:remove_site",
    "masks list-sites": "masks:list_sites",
    "masks status": "masks:show_status",
    "round timing": "results.timing:show_timing",
    "round close": "rounds:close_round",
    "round pause": "rounds:pause_rounds",
    "round resume": "rounds:resume_rounds",
    "round set-capacity": "rounds:set_weight_capacity",
    "study create": "studies.creation:create_study",
    "study list": "studies.catalog:list_studies",
    "study compare": "studies.catalog:compare_studies",
    "study finish": "studies.finish:finish_study",
    "study resume": "studies.finish:resume_study",
    "study archive": "studies.catalog:archive_study",
    "config show": "settings:show_config",
    "config set": "settings:set_config",
    "model extend": "model:extend_model",
    "version list": "versions:list_versions",
    "version show": "versions:show_version",
    "version compare": "versions:compare_versions",
    "version evaluate": "results.changes:evaluate_version",
    "version exclude-report": "results.changes:exclude_report",
    "version export": "versions:export_version",
    "version rollback": "versions:roll_back",
    "version accept-loss": "recovery:accept_loss",
    "version pin": "versions:pin_version",
    "version unpin": "versions:unpin_version",
    "version name": "releases:name_version",
    "version unname": "releases:unname_version",
    "version names": "releases:list_names",
    "version card": "releases:export_model_card",
    "version release": "releases:release_version",
    "version verify": "audit:verify_versions",
    "monitoring prometheus": "monitoring:configure_prometheus",
    "monitoring tensorboard": "monitoring:export_tensorboard",
    "monitoring mlflow": "monitoring:export_mlflow",
    "audit contributions": "audit:list_contributions",
    "audit agreement": "quality.agreement:show_agreement",
    "audit influence": "releases:show_influence",
    "audit certificates": "audit:list_certificate_actions",
    "audit actions": "audit:list_actions",
}
GROUP_DESCRIPTIONS = {
    "node": "Add, replace or revoke a machine.",
    "operator": "Give people their own certificates, as operators or viewers.",
    "authority": "Replace the certificate authority.",
    "site": "Manage the sites, or join as one.",
    "site code": "Review and approve training code, as a hospital.",
    "code": "Publish and sign training code.",
    "cluster": "Run the nodes, or a trial of a training script.",
    "masks": "Run the mask service of secure aggregation, as a second organization.",
    "round": "Control the open round, or show a round's timing.",
    "study": "Create, compare, finish or archive studies.",
    "config": "Show and change the settings of a running cluster.",
    "model": "Change the model of a running federation.",
    "version": "Inspect, export and restore versions.",
    "monitoring": "Connect Prometheus, TensorBoard or MLflow.",
    "audit": "List contributions and operator actions.",
}


def add_commands(app: typer.Typer, arguments: Sequence[str]) -> None:
    """Add the command or the group that `arguments` start with, or else every command."""
    groups = {"": app}
    for command in _select_commands(arguments):
        group_name, _, name = command.rpartition(" ")
        _add_group(groups, group_name)
        try:
            function = pkgutil.resolve_name(f"{__package__}.{COMMANDS[command]}")
        except MissingExtraError as error:
            _add_unavailable_command(groups[group_name], name, error)
        else:
            function = _refuse_urls(function)
            summary = (function.__doc__ or "").partition("\n\n")[0]  # the default is truncated
            groups[group_name].command(name, short_help=summary)(
                add_study_option(command, function)
            )


def _add_group(groups: dict[str, typer.Typer], group_name: str) -> None:
    if group_name not in groups:
        parent_name, _, name = group_name.rpartition(" ")
        _add_group(groups, parent_name)
        description = GROUP_DESCRIPTIONS[group_name]
        groups[group_name] = typer.Typer(help=description, no_args_is_help=True)
        groups[parent_name].add_typer(groups[group_name], name=name, short_help=description)


def _refuse_urls(command: Callable[..., object]) -> Callable[..., object]:
    """Return `command`, with a check of each of its path arguments before it runs."""

    @functools.wraps(command)
    def run_command(**arguments: object) -> object:
        for value in arguments.values():
            for item in value if isinstance(value, list | tuple) else [value]:
                if isinstance(item, Path):
                    refuse_url(item)
        return command(**arguments)

    return run_command


def _select_commands(arguments: Sequence[str]) -> list[str]:
    for word_count in (2, 1):
        words = list(arguments[:word_count])
        if commands := [name for name in COMMANDS if name.split()[:word_count] == words]:
            return commands
    return list(COMMANDS)


def _add_unavailable_command(group: typer.Typer, name: str, error: MissingExtraError) -> None:
    @group.command(
        name,
        help=f"Needs the `{error.extra}` extra.",
        add_help_option=False,
        context_settings={"allow_extra_args": True, "ignore_unknown_options": True},
    )
    def raise_error() -> None:
        raise error
