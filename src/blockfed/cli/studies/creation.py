"""`blockfed study create`: starts a further study on the running nodes."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    CHECKPOINT_HELP,
    COMMIT_TIMEOUT_SECONDS,
    DEFAULT_DIRECTORY,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
    parse_size,
)
from blockfed.cli.output import print_result
from blockfed.client.site_directory import validate_study_name
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.config import list_modalities
from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.model.schema import format_names
from blockfed.operator.operator import Operator
from blockfed.operator.roster import RosterEntry, read_roster
from blockfed.operator.study_origin import write_initial_model
from blockfed.operator.study_sites import add_enrolled_sites, check_enrollment, list_default_entries
from blockfed.protocol.studies.catalog import (
    MAX_PROCESS_COUNT,
    Study,
    StudyResources,
)
from blockfed.server.cluster import study_creation
from blockfed.storage.model_inputs import read_config
from blockfed.storage.temporary_directory import create_temporary_directory

MODEL_FILE_NAME = "model.safetensors"

PortOffsetOption = Annotated[
    int,
    typer.Option(
        min=0, max=65534, help="What a study adds to each node's ports. 0: the next unused one."
    ),
]
StagingOption = Annotated[
    int | None,
    typer.Option(
        parser=parse_size,
        metavar="SIZE",
        help="For each worker process. Default: in total, an eighth of the default study's.",
    ),
]


def create_study(
    name: Annotated[str, typer.Argument(help="Up to 40 lowercase letters, digits, '-' or '_'.")],
    config: Annotated[Path, typer.Argument(help="The study's federation.toml file.")],
    model: Annotated[
        Path | None, typer.Argument(help=f"The initial model. {CHECKPOINT_HELP}")
    ] = None,
    origin: Annotated[
        str | None,
        typer.Option(
            "--from",
            metavar="[STUDY:]VERSION",
            help="Start from this version's name or number. A model then selects and adds tensors.",
        ),
    ] = None,
    roster: Annotated[
        Path | None,
        typer.Option("--sites", help="A roster of enrolled sites. Default: the default study's."),
    ] = None,
    processes: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=MAX_PROCESS_COUNT,
            help="On each worker machine, up to the default study's. Default: one for each 32 MiB.",
        ),
    ] = None,
    staging_memory: StagingOption = None,
    staging_disk: StagingOption = None,
    port_offset: PortOffsetOption = 0,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Start a study with its own model and rounds, on the same machines and enrollment."""
    validate_study_name(name)
    resources = StudyResources(
        process_count=processes,
        staging_memory_bytes=staging_memory,
        staging_disk_bytes=staging_disk,
    )
    with Operator(directory) as operator, create_temporary_directory(directory) as draft:
        entries = _select_sites(operator, config, roster, timeout)
        if origin:
            origin = _export_origin(directory, origin, model, draft / MODEL_FILE_NAME, timeout)
            model = draft / MODEL_FILE_NAME
        if model is None:
            raise ConfigurationError("give the initial model, or --from VERSION")
        study = study_creation.create_study(
            operator,
            name,
            config,
            model,
            study_creation.StudyOptions(port_offset, resources, origin=origin),
            planned_site_count=max(len(entries), 1),
            timeout=timeout,
        )
    try:
        with Operator(directory, study=name) as operator:
            add_enrolled_sites(operator, entries, timeout)
    except (BlockfedError, TimeoutError) as error:
        raise BlockfedError(
            f"study {name!r} runs, but not all of its sites are invited: {error}\n"
            f"Run `blockfed site invite --study {name} --roster FILE`."
        ) from None
    text = (
        f"Study {name!r} runs, and {len(entries)} sites are invited. Each takes part once "
        f"allowed_studies in its policy.toml lists it.\n{describe_ports(study)}"
    )
    print_result(study.model_dump() | {"sites": [entry.name for entry in entries]}, text, as_json)


def describe_ports(study: Study) -> str:
    return f"The servers reach each other on their ports plus {study.port_offset}."


def _select_sites(
    operator: Operator, config_path: Path, roster: Path | None, timeout: float | None
) -> list[RosterEntry]:
    sites = operator.get_registry(timeout).sites
    modalities = list_modalities(read_config(config_path).blocks)
    if roster is None:
        return list_default_entries(sites, modalities)
    entries = read_roster(roster, modalities, [site.name for site in sites])
    check_enrollment(sites, entries)
    return entries


def _export_origin(
    directory: Path, origin: str, model_path: Path | None, path: Path, timeout: float | None
) -> str:
    """Return `origin` with the version's number."""
    study, _, version = origin.rpartition(":")
    study = study or DEFAULT_STUDY_NAME
    with Operator(directory, study=study) as source:
        number, new_names = write_initial_model(source, version, model_path, path, timeout)
    if new_names:
        names = format_names(new_names)
        print(f"Not in {origin}, so with the values in {model_path}: {names}.", file=sys.stderr)
    return f"{study}:{number}"
