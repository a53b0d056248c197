"""Commands that replace the certificate authority and the replicas' addresses."""

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    SiteDirectoryArgument,
    TimeoutOption,
)
from blockfed.cli.output import print_result
from blockfed.client.session import Session
from blockfed.model.schema import format_names
from blockfed.operator.operator import Operator

REFRESH_REMEDY = (
    "A site adopts the change with its next fetch. One that is idle needs "
    "`blockfed site refresh`, and an unused token needs a new invitation. --json lists all."
)


def rotate_authority(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Sign with a new key. Both authorities are trusted until `authority retire`."""
    with Operator(directory) as operator:
        generation = operator.rotate_authority(timeout)
    print(
        f"Generation {generation} signs from now on. Back up {directory}, run `blockfed monitoring "
        "prometheus` again if you use it, and follow `blockfed authority status`."
    )


def show_authority_status(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show the sites and nodes that still need the previous authority."""
    with Operator(directory) as operator:
        status = operator.get_authority_status(timeout)
    trust = "its predecessor is still trusted" if status.is_rotating else "no other is trusted"
    lines = [f"Generation {status.generation} signs, and {trust}."]
    lines += (f"{address}: {problem}" for address, problem in status.outdated_nodes.items())
    if status.outdated_nodes:
        lines.append(
            "A running replica or worker renews within seconds; its log names any obstacle. A "
            "mask node needs its new files from mask-credentials/, and a restart."
        )
    if status.outdated_operators:
        lines.append(
            f"Operators without a current certificate: {format_names(status.outdated_operators)}. "
            "Each needs to run any command, such as `blockfed status`, or to be revoked."
        )
    if status.outdated_sites:
        lines.append(f"Sites without a current certificate: {format_names(status.outdated_sites)}.")
        lines.append(f"{REFRESH_REMEDY} Revoke a site that you cannot wait for.")
    elif status.is_rotating and not (status.outdated_nodes or status.outdated_operators):
        lines.append("Run `blockfed authority retire`.")
    print_result(status, "\n".join(lines), as_json)


def retire_authority(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Stop trusting the previous authority. Refused while a site or a node still needs it."""
    with Operator(directory) as operator:
        operator.retire_authority(timeout)
    print("Retired the previous authority. A worker that missed the rotation needs `node reissue`.")


def announce_replicas(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Tell the sites the replicas' addresses. Repeat it to list the sites that still lack them."""
    with Operator(directory) as operator:
        names = operator.announce_replicas(timeout)
    text = f"These have not confirmed the addresses: {format_names(names)}.\n{REFRESH_REMEDY}"
    print_result(names, text if names else "Every site has the replicas' addresses.", as_json)


def refresh_site(
    site_directory: SiteDirectoryArgument, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """At a hospital: adopt a new certificate authority and new replica addresses."""
    with Session(site_directory) as session:
        session.refresh_directory(timeout)
    print(f"{site_directory} is up to date.")
