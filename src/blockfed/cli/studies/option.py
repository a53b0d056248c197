"""Gives `--study` to each command that acts on one study."""

import functools
import inspect
from collections.abc import Callable
from typing import Annotated, Any

import typer

from blockfed.cli.options import DirectoryOption, SiteDirectoryArgument
from blockfed.client.site_directory import SiteDirectory, select_study

StudyOption = Annotated[
    str | None, typer.Option("--study", metavar="NAME", help="A further study.", show_default=False)
]
# These commands and groups act on the enrollment or on the machines, which all studies share.
SHARED_COMMANDS = (
    *("init", "simulate", "gateway", "node", "operator", "authority", "cluster up", "masks"),
    *("site join", "site revoke", "site refresh", "site log", "site budget", "site mask-setup"),
    *("study create", "study list", "study compare", "study archive", "audit certificates"),
    "monitoring prometheus",
)


def add_study_option(command: str, function: Callable[..., object]) -> Callable[..., object]:
    """Return a command that passes the study's path to `function`, in place of its directory."""
    signature = inspect.signature(function)
    annotations = {name: item.annotation for name, item in signature.parameters.items()}
    is_site = annotations.get("site_directory") == SiteDirectoryArgument
    if (
        not (is_site or annotations.get("directory") == DirectoryOption)
        or "study" in annotations
        or any(f"{command} ".startswith(f"{prefix} ") for prefix in SHARED_COMMANDS)
    ):
        return function
    key, select = ("site_directory", select_study) if is_site else ("directory", SiteDirectory)

    @functools.wraps(function)
    def run_command(study: str | None = None, **arguments: Any) -> None:
        function(**arguments | {key: select(arguments[key], study).study_path})

    option = inspect.Parameter(
        "study", inspect.Parameter.KEYWORD_ONLY, default=None, annotation=StudyOption
    )
    parameters = *signature.parameters.values(), option
    vars(run_command)["__signature__"] = signature.replace(parameters=parameters)
    run_command.__annotations__ = annotations | {"study": StudyOption}
    return run_command
