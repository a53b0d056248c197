"""`blockfed site run` and `site code`: a hospital's commands for the operator's training code."""

import logging
import signal
from pathlib import Path
from typing import Annotated

import typer

from blockfed.bundles.bundle import Bundle
from blockfed.bundles.difference import format_difference, list_changed_files
from blockfed.bundles.requirements import find_missing_requirements
from blockfed.bundles.signatures import parse_digest
from blockfed.cli.code.bundles import DigestArgument
from blockfed.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    JsonOption,
    LauncherOption,
    SiteDirectoryArgument,
    TimeoutOption,
    parse_positive_number,
)
from blockfed.cli.output import print_json, print_result, print_table
from blockfed.errors import BlockfedError
from blockfed.model.record import Digest
from blockfed.model.text import escape_text
from blockfed.protocol.code.endpoints import CodePoll
from blockfed.site.code.job import DEFAULT_STOP_TIMEOUT_SECONDS, JobOptions, parse_launcher
from blockfed.site.code.session import CodeSession
from blockfed.site.code.store import CodeStore
from blockfed.site.code.supervisor import Supervisor

APPROVAL_NOTICE = (
    "Approved code runs with this account's rights. It can read and send whatever the account can, "
    "and policy.toml does not restrain it."
)


def run_site(
    site_directory: SiteDirectoryArgument,
    arguments: Annotated[
        list[str] | None, typer.Argument(help="For the job, after --, such as its data paths.")
    ] = None,
    launcher: LauncherOption = "",
    stop_timeout: Annotated[
        float,
        typer.Option(
            parser=parse_positive_number,
            metavar="SECONDS",
            help="The time for a job to save its progress, from SIGTERM to SIGKILL.",
        ),
    ] = DEFAULT_STOP_TIMEOUT_SECONDS,
    checks_requirements: Annotated[
        bool,
        typer.Option(
            "--check-requirements/--no-check-requirements",
            help="Turn it off if the launcher selects another Python environment.",
        ),
    ] = True,
) -> None:
    """Keep the study's current bundle running, if this site has approved it.

    It runs until SIGTERM or Ctrl-C, and then lets the job save its progress. A further Ctrl-C
    kills the job. The job finds its directory in BLOCKFED_SITE_DIRECTORY.
    """
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    store = CodeStore(site_directory)
    options = JobOptions(
        parse_launcher(launcher), arguments or (), stop_timeout, checks_requirements
    )
    with CodeSession(site_directory) as session:
        supervisor = Supervisor(store, session, options)
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(number) is not signal.SIG_IGN:  # as under nohup
                signal.signal(number, lambda number, _: supervisor.request_stop(number))
        supervisor.run()


def show_code(
    site_directory: SiteDirectoryArgument,
    digest: Annotated[str | None, typer.Argument(help="Default: the current bundle.")] = None,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="Also write the files to a new directory.")
    ] = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Print a bundle's files, and their difference from the last approved bundle. Nothing runs."""
    store = CodeStore(site_directory)
    bundle = _load_bundle(store, None if digest is None else parse_digest(digest), timeout)
    approvals = store.read_approvals()
    digests = filter(None, (approvals.last_started, *approvals.recent))
    earlier_digests = [x for x in digests if x not in (bundle.digest, *approvals.revoked)]
    previous = next(filter(None, map(store.find_bundle, reversed(earlier_digests))), None)
    manifest, changes = bundle.manifest, list_changed_files(previous, bundle)
    approver, difference = store.find_approval(bundle.digest), format_difference(previous, bundle)
    missing_requirements = find_missing_requirements(manifest.requirements)
    if output:
        bundle.write_files(output)
    if as_json:
        print_json(
            {
                "digest": bundle.digest,
                "federation_id": store.scope.federation_id,
                "study": store.scope.study,
                **dict(manifest),
                "is_approved": approver is not None,
                "approved_by": approver,
                "missing_requirements": missing_requirements,
                "previous_digest": previous and previous.digest,
                "changes": changes,
                "difference": difference,
            }
        )
        return
    print(f"Bundle {bundle.digest}")
    print(f"Study {store.scope.study!r} of the federation {store.scope.federation_id}")
    rows = ((x.path, x.size, changes.get(x.path, "unchanged")) for x in manifest.files)
    print_table(("file", "bytes", "change"), rows)
    print(f"\nThe difference from {previous.digest if previous else 'an empty bundle'}:")
    print(f"{difference}\n")
    if missing_requirements:
        print(f"Missing requirements: {escape_text(', '.join(missing_requirements))}")
    if approver:
        print(f"It is approved by {approver}.")
    else:
        print(f"It is not approved. {APPROVAL_NOTICE} To approve it:")
        print(store.format_command("approve", bundle.digest))


def approve_code(
    site_directory: SiteDirectoryArgument, digest: DigestArgument, as_json: JsonOption = False
) -> None:
    """Let `site run` run the bundle with this digest. No server is contacted."""
    store, digest = CodeStore(site_directory), parse_digest(digest)
    store.approve_bundle(digest)
    text = f"Approved {digest} for study {store.scope.study!r}. {APPROVAL_NOTICE}"
    if not (is_fetched := store.find_bundle(digest) is not None):
        text += "\nThis site has not fetched that bundle yet; compare it with `site code show`."
    print_result({"digest": digest, "is_approved": True, "is_fetched": is_fetched}, text, as_json)


def revoke_code(
    site_directory: SiteDirectoryArgument, digest: DigestArgument, as_json: JsonOption = False
) -> None:
    """Stop and never run the bundle with this digest, even if a trusted signer has signed it."""
    CodeStore(site_directory).revoke_bundle(digest := parse_digest(digest))
    text = f"Revoked {digest}. `site run` stops a job of that bundle."
    print_result({"digest": digest, "is_approved": False}, text, as_json)


def _load_bundle(store: CodeStore, digest: Digest | None, timeout: float | None) -> Bundle:
    if digest and (bundle := store.find_bundle(digest)):
        return bundle
    with CodeSession(store.study_path) as session:
        if digest is None:
            offer = session.run_coroutine(session.poll_code(CodePoll()), timeout)
            if (current := offer.assignment.bundle) is None:
                raise BlockfedError("the operator has published no code")
            store.save_signatures(digest := current.digest, current.signatures)
        if (bundle := store.find_bundle(digest)) is None:
            store.save_bundle(
                bundle := session.run_coroutine(session.fetch_bundle(digest), timeout)
            )
    return bundle
