"""A site's round through safetensors files."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any, TypeVar

import typer

from blockfed.cli.options import (
    CHECKPOINT_HELP,
    JsonOption,
    OutputFileOption,
    SiteDirectoryArgument,
)
from blockfed.cli.output import (
    print_json,
    print_result,
    show_transfer,
)
from blockfed.client.version_cache import Version
from blockfed.client.version_file import write_version_file
from blockfed.errors import BlockfedError
from blockfed.model.schema import Schema, format_names
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.site.client import Client
from blockfed.site.dry_run import DryRun
from blockfed.site.exchange import TrainedFile, read_base_version, write_base_file
from blockfed.site.private_versions import SiteReader
from blockfed.site.submission.missing_base import list_sent_blocks
from blockfed.site.updates.block_changes import BlockChange, BlockClassifier
from blockfed.site.updates.counts import compute_block_counts, list_explicit_blocks
from blockfed.site.updates.master_weights import UnroundedTensors, infer_base_dtype

Number = TypeVar("Number", int, float)

NAME_REMEDY = (
    "The file must have the names of the module's state_dict(); with Transformers, call "
    "save_pretrained(..., save_original_format=False)"
)
# What a second update from one base gets, depending on the base's age.
RETRY_REASONS = (
    RefusalReason.DUPLICATE_UPDATE,
    RefusalReason.STALE_BASE_VERSION,
    RefusalReason.BASE_ROLLED_BACK,
)

WaitOption = Annotated[
    float | None, typer.Option(min=0, help="Seconds for each wait. Default: no limit.")
]


class BaseDtype(StrEnum):
    BF16 = "bfloat16"
    F16 = "float16"


@contextmanager
def open_client(
    site_directory: Path, timeout: float | None, script: Path | None = None
) -> Iterator[Client]:
    """Yield a client whose `close` waits for at most `timeout` seconds."""
    client = Client(site_directory, training_script=script or False)
    try:
        yield client
    finally:
        client.close(timeout=timeout)


def fetch_version(
    site_directory: SiteDirectoryArgument,
    output: OutputFileOption,
    after: Annotated[
        int | None, typer.Option(min=0, help="Wait for a version above this number.")
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="Fetch this named version. Training is not affected.")
    ] = None,
    with_private: Annotated[
        bool, typer.Option("--with-private", help="With --name: add this site's private blocks.")
    ] = False,
    is_requested: Annotated[
        bool,
        typer.Option(
            "--requested", help="Fetch a version that the operator asks this site to evaluate."
        ),
    ] = False,
    site_blocks_only: Annotated[
        bool, typer.Option("--site-blocks-only", help="Omit the modalities that the site lacks.")
    ] = False,
    timeout: WaitOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the latest version's shared tensors as a safetensors file."""
    if with_private and name is None:
        raise typer.BadParameter("it needs --name", param_hint="--with-private")
    if is_requested:
        if after is not None or name is not None:
            raise typer.BadParameter("it excludes --after and --name", param_hint="--requested")
        with open_client(site_directory, timeout) as client:
            if not (requests := client.list_evaluation_requests(timeout)):
                raise BlockfedError("this site has no unanswered request for an evaluation")
            version = client.fetch_retained_version(
                requests[0].version_number, site_blocks_only=site_blocks_only, timeout=timeout
            )
            write_version_file(output, client.get_schema(timeout), version)
    elif name is not None:
        if after is not None or site_blocks_only:
            raise typer.BadParameter(
                "it excludes --after and --site-blocks-only", param_hint="--name"
            )
        with SiteReader(site_directory) as reader, show_transfer("Fetching") as on_progress:
            export = reader.export_site_model if with_private else reader.export_named_version
            version = export(output, name, timeout=timeout, on_progress=on_progress)
    else:
        with (
            open_client(site_directory, timeout) as client,
            show_transfer("Fetching") as on_progress,
        ):
            version = client.wait_for_version(
                -1 if after is None else after,
                site_blocks_only=site_blocks_only,
                timeout=timeout,
                on_progress=on_progress,
            )
            write_base_file(output, client.get_schema(timeout), version)
    if as_json:
        print_json(
            {
                "version_number": version.number,
                "block_revisions": version.block_revisions,
                "block_round_counts": version.block_round_counts,
                "hyperparameters": version.hyperparameters,
                "is_final": version.is_final,
                "path": output,
            }
        )
    else:
        print(f"Wrote version {version.number} to {output}.")
        if version.is_final:
            print("The study finished with this version.")


def submit_update(
    site_directory: SiteDirectoryArgument,
    trained_file: Annotated[Path, typer.Argument(help=f"The trained values. {CHECKPOINT_HELP}")],
    count: Annotated[
        list[str],
        typer.Option(metavar="NAME=N", help="Examples of a modality, label or block. Repeatable."),
    ],
    base: Annotated[
        Path | None, typer.Option(help="The fetched file, if the trainer dropped its metadata.")
    ] = None,
    base_dtype: Annotated[
        BaseDtype | None,
        typer.Option(help="The dtype of the module from which float32 master weights were copied."),
    ] = None,
    metric: Annotated[
        list[str] | None, typer.Option(metavar="NAME=X", help="A training metric. Repeatable.")
    ] = None,
    step_count: Annotated[
        int | None, typer.Option(min=1, help="The optimizer steps taken, for the norm guard.")
    ] = None,
    script: Annotated[
        Path | None, typer.Option(help="The training script, whose digest the update records.")
    ] = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only list what would be sent. Opens no socket.")
    ] = False,
    timeout: WaitOption = None,
    as_json: JsonOption = False,
) -> None:
    """Upload the changed blocks that have examples, and wait for the final outcome.

    After an interruption, repeat the command: the update is counted once.
    """
    example_counts = parse_assignments("--count", count, int)
    metrics = parse_assignments("--metric", metric or [], float)
    base_id = read_base_version(trained_file, base)
    arguments: dict[str, Any] = {"metrics": metrics, "step_count": step_count}
    if is_dry_run:
        dry_run = DryRun(site_directory, training_script=script or False)
        version = dry_run.open_version(base_id)
        arguments |= _select_blocks(
            dry_run.schema, version, trained_file, example_counts, base_dtype
        )
        preview = dry_run.preview_update(**arguments)
        print_result(preview, str(preview), as_json)
        return
    with (
        open_client(site_directory, timeout, script) as client,
        show_transfer("Submitting") as on_progress,
    ):
        version = client.reopen_version(base_id, timeout=timeout, on_progress=on_progress)
        arguments |= _select_blocks(
            client.get_schema(timeout), version, trained_file, example_counts, base_dtype
        )
        options: dict[str, Any] = {"timeout": timeout, "on_progress": on_progress}
        sent_blocks = list_sent_blocks(client.directory, base_id)
        try:
            outcome = client.submit_update(**arguments, **options).wait(timeout)
        except UpdateRefusedError as error:
            unknown_names = arguments["tensors"].keys() - client.get_schema(timeout).tensors.keys()
            if error.reason is RefusalReason.SCHEMA_MISMATCH and unknown_names:
                raise UpdateRefusedError(error.reason, f"{error.detail}. {NAME_REMEDY}") from None
            counts = arguments["example_counts"]
            if error.reason not in RETRY_REASONS or not set() < sent_blocks < counts.keys():
                raise
            # It may be the retry of an update that omitted a block which the site has since gained.
            new_blocks, blocks = counts.keys() - sent_blocks, client.get_schema(timeout).blocks
            if not all(block.modalities for block in blocks if block.name in new_blocks):
                raise
            arguments["example_counts"] = {b: n for b, n in counts.items() if b in sent_blocks}
            arguments["buffer_only_blocks"] = sent_blocks & set(arguments["buffer_only_blocks"])
            outcome = client.submit_update(**arguments, **options).wait(timeout)
            message = f"Blocks {format_names(new_blocks)} do not count: the site's earlier update"
            typer.echo(f"{message} from version {version.number} lacks them.", err=True)
        frozen_blocks = sorted(client.get_frozen_blocks(timeout).union(outcome.frozen_blocks))
    if as_json:
        declaration = {
            "base_version": version.number,
            "example_counts": arguments["example_counts"],
        }
        print_json(outcome.replace(frozen_blocks=frozen_blocks).model_dump() | declaration)
    else:
        counted_blocks = ", ".join(outcome.counted_blocks) or "no block"
        print(f"Version {outcome.version_number} counted the update in {counted_blocks}.")
        if frozen_blocks:
            print(f"Frozen blocks: {', '.join(frozen_blocks)}.")
        if outcome.held_blocks:
            print(f"Held blocks: {', '.join(outcome.held_blocks)}.")


def _select_blocks(
    schema: Schema,
    version: Version,
    trained_file: Path,
    example_counts: dict[str, int],
    base_dtype: BaseDtype | None,
) -> dict[str, Any]:
    """Return the arguments of `Client.submit_update` for the changed blocks that have examples."""
    tensors: Mapping[str, Any] = TrainedFile(trained_file, schema)
    block_counts = compute_block_counts(schema, example_counts)
    dtype = (
        base_dtype.name
        if base_dtype
        else infer_base_dtype(schema, version.tensors.get, tensors, block_counts)
    )
    if dtype:
        tensors = UnroundedTensors(
            schema, version.tensors.get, tensors, dtype, is_inferred=not base_dtype
        )
    explicit_blocks = list_explicit_blocks(schema, example_counts)
    classifier = BlockClassifier(schema, version.tensors.__getitem__, tensors.__getitem__)
    absent_blocks = schema.list_absent_blocks(version.tensors.keys() & set(tensors))
    changes = {
        block: classifier.classify_block(block, block in explicit_blocks)
        for block, example_count in block_counts.items()
        if example_count > 0 and block not in absent_blocks
    }
    declared_counts = {
        block: block_counts[block]
        for block, change in changes.items()
        if change in (BlockChange.TRAINED, BlockChange.BUFFERS)
    }
    for block, change in changes.items():
        if change is BlockChange.DECAY:
            typer.echo(
                f"Block {block!r} is not sent: only weight decay changed it. "
                f"--count {block}=N would send it.",
                err=True,
            )
    if not declared_counts:
        raise BlockfedError(
            f"no block with a positive count differs between {trained_file} "
            f"and version {version.number} by more than rounding or weight decay"
        )
    return {
        "base": version,
        "tensors": tensors,
        "example_counts": declared_counts,
        "trained_counts": example_counts,
        "buffer_only_blocks": [b for b in declared_counts if changes[b] is BlockChange.BUFFERS],
    }


def parse_assignments(
    option: str, assignments: Iterable[str], convert: Callable[[str], Number]
) -> dict[str, Number]:
    values: dict[str, Number] = {}
    for assignment in assignments:
        name, _, text = assignment.partition("=")
        if name in values:
            raise typer.BadParameter(f"{name!r} is given twice", param_hint=option)
        try:
            values[name] = convert(text)
        except ValueError:
            message = f"expected NAME={convert.__name__.upper()}, not {assignment!r}"
            raise typer.BadParameter(message, param_hint=option) from None
    return values
