"""The options and parsers that several commands share."""

import math
import re
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import typer
from pydantic import ByteSize, TypeAdapter, ValidationError

from blockfed.errors import ConfigurationError
from blockfed.model.record import Name

CHECKPOINT_HELP = "A safetensors file or a state dict; if sharded, its directory, index or a shard."
DEFAULT_DIRECTORY = Path("federation")
DEFAULT_TIMEOUT_SECONDS = 30
COMMIT_TIMEOUT_SECONDS = 600
REPLICA_PORT = 7400
MASK_PORT = 7430
WORKER_PORT = 7500
REPLICA_PORT_COUNT = 3  # its own, and its etcd member's peer and client ports
MAX_PORT = 65536 - REPLICA_PORT_COUNT

DirectoryOption = Annotated[
    Path,
    typer.Option(
        "--directory",
        "-d",
        envvar="BLOCKFED_DIRECTORY",
        help="The federation's directory, written by `blockfed init`.",
    ),
]
CsvOption = Annotated[bool, typer.Option("--csv", help="Print CSV.")]
NodeArgument = Annotated[Path, typer.Argument(help="A directory from the federation's nodes/.")]
DataOption = Annotated[
    Path | None, typer.Option("--data", help="Where to keep data. Default: NODE_DIRECTORY/data.")
]
SiteDirectoryArgument = Annotated[Path, typer.Argument(help="The site's directory.")]
LauncherOption = Annotated[
    str,
    typer.Option(
        help="A command that wraps each job, such as 'sbatch --wait' or 'torchrun --standalone'.",
        show_default=False,
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON value.")]
TimeoutOption = Annotated[
    float | None, typer.Option(min=0, help="Seconds to keep retrying through an outage.")
]


def _check_parent_directory(path: Path | None) -> Path | None:
    if path and not path.parent.is_dir():
        raise typer.BadParameter(f"{path.parent} is not a directory")
    return path


OUTPUT_FILE_OPTION = typer.Option(
    "--output", "-o", dir_okay=False, callback=_check_parent_directory, help="The file to write."
)
OutputFileOption = Annotated[Path, OUTPUT_FILE_OPTION]


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise typer.BadParameter(f"{text} is not a positive number")
    return float(text)


def parse_name(text: str) -> str:
    try:
        return TypeAdapter(Name).validate_python(text)
    except ValidationError:
        raise typer.BadParameter(
            f"{text!r} is not a name: a letter or digit, then up to 63 of those or '.', '_', '-'"
        ) from None


def parse_size(text: str) -> int:
    """Return the bytes in a size such as `512MiB` or `2GB`."""
    try:
        return int(TypeAdapter(ByteSize).validate_python(text))
    except ValidationError:
        raise typer.BadParameter(f"{text!r} is not a size such as 512MiB or 2GB") from None


def parse_host_and_port(text: str) -> tuple[str, int | None]:
    try:
        url = urlsplit(f"//{text}")
        if url.netloc != text or not re.fullmatch(r"[a-z0-9._:-]+", url.hostname or ""):
            raise ValueError("expected HOST or HOST:PORT, with an IPv6 address in brackets")
        if url.port is not None and not 1 <= url.port <= MAX_PORT:
            raise ValueError(f"the port must be between 1 and {MAX_PORT}")
        return str(url.hostname), url.port
    except ValueError as error:
        raise ConfigurationError(f"invalid address {text!r}: {error}") from None
