"""`blockfed code`: the commands of the operator and of a reviewer."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from blockfed.bundles.signatures import (
    ApprovalScope,
    SignatureFile,
    create_signing_key,
    get_signer_key,
    parse_digest,
    read_signing_key,
)
from blockfed.bundles.source import pack_directory
from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    OUTPUT_FILE_OPTION,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import format_time, print_json, print_result, print_table
from blockfed.client.site_directory import SiteDirectory
from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.model.text import escape_text
from blockfed.operator.code import fetch_site_code, group_rollout
from blockfed.operator.operator import Operator
from blockfed.protocol.code.records import SHORT_DIGEST_LENGTH
from blockfed.storage.records import read_record, write_record

DigestArgument = Annotated[str, typer.Argument(help="The bundle's whole digest.")]


def publish_code(
    source_directory: Annotated[
        Path, typer.Argument(exists=True, file_okay=False, help="The training code.")
    ],
    entry: Annotated[str, typer.Option(help="The Python file in it that a job runs.")],
    signature_paths: Annotated[
        list[Path] | None, typer.Option("--signature", help="A file from `code sign --output`.")
    ] = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only print the files and the digest.")
    ] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Store a directory as the study's current bundle. A site runs it only once it approves it.

    Hidden files, caches and credentials are left out. requirements.txt lists the needed packages.
    """
    packed = pack_directory(source_directory, entry)
    bundle, manifest = packed.bundle, packed.bundle.manifest
    if not is_dry_run:
        signatures = [read_record(path, SignatureFile) for path in signature_paths or ()]
        with Operator(directory) as operator:
            operator.publish_code(bundle, signatures, timeout)
    for path, reason in packed.excluded_paths.items():
        print(f"Left out ({reason}): {escape_text(path)}", file=sys.stderr)
    if as_json:
        print_json({"digest": bundle.digest, **dict(manifest), "excluded": packed.excluded_paths})
        return
    print_table(("file", "bytes"), ((file.path, file.size) for file in manifest.files))
    print(f"{'Digest' if is_dry_run else 'Published the bundle'}: {bundle.digest}")


def create_key(
    key_path: Annotated[Path, typer.Argument(help="The file for the private key.")],
    as_json: JsonOption = False,
) -> None:
    """Create a reviewer's signing key. Do this on a machine that the operator cannot use."""
    signer = get_signer_key(create_signing_key(key_path))
    text = (
        f"Wrote the private key to {key_path}. Give each hospital this line for its policy.toml "
        f'directly, not through the operator:\ntrusted_code_signers = ["{signer}"]'
    )
    print_result({"public_key": signer}, text, as_json)


def sign_code(
    digest: DigestArgument,
    key_path: Annotated[Path, typer.Option("--key", help="From `blockfed code keygen`.")],
    output: Annotated[Path | None, OUTPUT_FILE_OPTION] = None,
    federation_id: Annotated[
        str | None,
        typer.Option("--federation", help="As in `code list`. It replaces --directory."),
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Approve a bundle for every site that trusts the key.

    With --output, the signature goes to a file for `code add-signature`, and not to the servers.
    """
    key, digest = read_signing_key(key_path), parse_digest(digest)
    if output and output.exists() and output.samefile(key_path):
        raise ConfigurationError(f"--output would replace the key {key_path}")
    if federation_id is None:
        with Operator(directory) as operator:
            file = operator.get_approval_scope().build_signature_file(key, digest)
            if output is None:
                operator.add_code_signature(file, timeout)
    elif output is None:
        raise ConfigurationError("--federation needs --output")
    else:
        scope = ApprovalScope(federation_id, SiteDirectory(directory).study_name)
        file = scope.build_signature_file(key, digest)
    if output:
        write_record(output, file)
    result = f"Send {output} to the operator." if output else "The sites receive the signature."
    text = f"Signed {digest} for study {file.study!r} of {file.federation_id}. {result}"
    print_result(file, text, as_json)


def add_signature(
    signature_path: Annotated[Path, typer.Argument(help="A file from `code sign --output`.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Deliver a reviewer's signature of a published bundle to the sites."""
    file = read_record(signature_path, SignatureFile)
    with Operator(directory) as operator:
        operator.add_code_signature(file, timeout)
    print_result(file, f"Added the signature of {file.signature.signer}.", as_json)


def list_code(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """List the retained bundles, and which sites run or await the current one."""
    with Operator(directory) as operator:
        scope, listing = operator.get_approval_scope(), operator.list_code(timeout)
        rollout = group_rollout(fetch_site_code(operator, timeout))
    current_digest = listing.bundles[-1].digest if listing.bundles else None
    if as_json:
        scope_fields = {"federation_id": scope.federation_id, "study": scope.study}
        print_json(
            scope_fields | {"current_digest": current_digest, **dict(listing), "rollout": rollout}
        )
        return
    print(f"Study {scope.study!r} of the federation {scope.federation_id}")
    if current_digest is None:
        print("No bundle is published.")
        return
    print_table(
        ("digest", "published", "signers"),
        (
            (
                bundle.digest,
                format_time(bundle.published_at),
                " ".join(x.signer[:SHORT_DIGEST_LENGTH] for x in bundle.signatures) or "none",
            )
            for bundle in listing.bundles
        ),
    )
    verb = "refused" if listing.is_required else "counted too"
    print(f"The last one is current. Updates of other code are {verb}. The sites report:")
    print_table(
        ("state", "runs", "sites", "names"),
        (
            (x.state, (x.digest or "")[:SHORT_DIGEST_LENGTH], x.site_count, format_names(x.sites))
            for x in rollout
        ),
    )


def export_code(
    digest: DigestArgument,
    output: Annotated[Path, typer.Option("--output", "-o", help="A new directory.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Write a retained bundle's files, verified against its digest."""
    with Operator(directory) as operator:
        bundle = operator.fetch_code(parse_digest(digest), timeout)
    bundle.write_files(output)
    text = f"Wrote {output}. The entry point is {bundle.manifest.entry}."
    print_result({"digest": bundle.digest, **dict(bundle.manifest)}, text, as_json)
