"""Commands of the organization that runs the mask service."""

from pathlib import Path
from typing import Annotated

import typer
from pydantic import ValidationError

from blockfed.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    DataOption,
    JsonOption,
    TimeoutOption,
    parse_positive_number,
)
from blockfed.cli.output import print_json, print_result, print_table
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.config import SecureAggregationConfig
from blockfed.model.record import describe_validation_error
from blockfed.operator.masks import SERVICE_FILE_NAME, MaskAdministrator, MaskServiceInfo
from blockfed.protocol.mask_administration import MAX_WEIGHT_LIMIT, MaskSite, ReleaseRules
from blockfed.resources import count_cores
from blockfed.server.cluster.mask_node import run_mask_node
from blockfed.server.cluster.mask_service import initialize_mask_service
from blockfed.server.deployment import nodes
from blockfed.server.monitoring.logs import configure_logging
from blockfed.site.privacy.mask_setup import parse_public_key
from blockfed.storage.records import AnyRecord, read_record
from blockfed.trial.masks import register_local_sites

DEFAULT_DIRECTORY = Path(nodes.MASK_SERVICE_DIRECTORY_NAME)
DEFAULT_RULES = ReleaseRules()
LOCAL_WEIGHT_LIMIT = SecureAggregationConfig().local_weight_limit


def _parse_weight_limit(text: str) -> float:
    if (limit := parse_positive_number(text)) > MAX_WEIGHT_LIMIT:
        raise typer.BadParameter(f"{text} is above {MAX_WEIGHT_LIMIT:g}")
    return limit


DirectoryOption = Annotated[
    Path,
    typer.Option(
        "--directory",
        "-d",
        envvar="BLOCKFED_MASK_DIRECTORY",
        help="The mask service's directory, written by `blockfed masks init`.",
    ),
]
NameArgument = Annotated[str, typer.Argument(help="The site's name in the federation.")]
WeightLimitOption = Annotated[
    float,
    typer.Option(
        parser=_parse_weight_limit,
        metavar="NUMBER",
        help="The largest weight of one update: its example count times the site's multiplier.",
    ),
]


def create_service(
    credentials_directory: Annotated[
        Path, typer.Argument(help="The mask-credentials/ that the federation's operator sent.")
    ],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    min_contributors: Annotated[
        int, typer.Option(help="Release no sum of fewer sites.")
    ] = DEFAULT_RULES.min_contributors,
    max_weight_share: Annotated[
        float, typer.Option(help="Release no sum in which one site has more of the weight.")
    ] = DEFAULT_RULES.max_weight_share,
    as_json: JsonOption = False,
) -> None:
    """Create the service's key, its certificate authority and its nodes' directories."""
    rules = _build_record(
        ReleaseRules, min_contributors=min_contributors, max_weight_share=max_weight_share
    )
    info = initialize_mask_service(credentials_directory, directory, rules)
    text = (
        f"Created the mask service in {directory}: {', '.join(map(str, info.nodes))}.\n"
        f"Copy each directory in {directory / nodes.NODES_DIRECTORY_NAME} to its machine, and "
        "start it with `blockfed masks node`.\n"
        f"Give each hospital this key directly, not through the operator:\n{info.service_key}"
    )
    print_result(info, text, as_json)


def start_node(
    node_directory: Annotated[Path, typer.Argument(help="A directory from the service's nodes/.")],
    data_directory: DataOption = None,
    threads: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
) -> None:
    """Run one mask node, with its etcd member."""
    configure_logging(node_directory.name)
    run_mask_node(node_directory, data_directory, threads or count_cores())


def show_key(directory: DirectoryOption = DEFAULT_DIRECTORY) -> None:
    """Print the public key that each hospital pins."""
    print(read_record(directory / SERVICE_FILE_NAME, MaskServiceInfo).service_key)


def add_site(
    name: NameArgument,
    signing_key: Annotated[str, typer.Argument(help="As `blockfed site mask-setup` printed it.")],
    weight_limit: WeightLimitOption,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Register a site, or change its weight limit. Confirm the key with the hospital itself."""
    key = parse_public_key(signing_key)
    site = _build_record(MaskSite, name=name, signing_key=key, weight_limit=weight_limit)
    with MaskAdministrator(directory) as administrator:
        administrator.add_sites([site], timeout)
    print(f"Registered {name!r} with the weight limit {weight_limit:g}.")


def add_local_sites(
    site_directories: Annotated[list[Path], typer.Argument(help="Directories of joined sites.")],
    weight_limit: WeightLimitOption = LOCAL_WEIGHT_LIMIT,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """For a trial on one machine: `site mask-setup` and `masks add-site` for each directory."""
    register_local_sites(directory, dict.fromkeys(site_directories, weight_limit), timeout)
    print(f"Pinned the service's key in, and registered: {', '.join(map(str, site_directories))}.")


def remove_site(
    name: NameArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Remove a site. No later seal releases a sum that includes it."""
    with MaskAdministrator(directory) as administrator:
        if name not in {site.name for site in administrator.list_sites(timeout)}:
            raise ConfigurationError(f"site {name!r} is not registered")
        administrator.remove_site(name, timeout)
    print(f"Removed {name!r}.")


def list_sites(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """List the registered sites."""
    with MaskAdministrator(directory) as administrator:
        sites = administrator.list_sites(timeout)
    if as_json:
        print_json(sites)
    else:
        rows = [(site.name, f"{site.weight_limit:.15g}", site.signing_key) for site in sites]
        print_table(("name", "weight_limit", "signing_key"), rows)


def show_status(
    directory: DirectoryOption = DEFAULT_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Show each node's state. Fails unless every node has a quorum."""
    with MaskAdministrator(directory) as administrator:
        statuses = administrator.get_status()
    if as_json:
        print_json(statuses)
    else:
        rows = [
            (name, s.etcd_state, *((s.site_count, s.sealed_round) if s.has_quorum else ("", "")))
            for name, s in statuses.items()
        ]
        print_table(("node", "state", "sites", "sealed round"), rows)
    if names := [name for name, status in statuses.items() if not status.has_quorum]:
        raise BlockfedError(f"no quorum at {', '.join(names)}")


def _build_record(record_type: type[AnyRecord], **values: object) -> AnyRecord:
    try:
        return record_type.model_validate(values)
    except ValidationError as error:
        raise ConfigurationError(describe_validation_error(error)) from None
