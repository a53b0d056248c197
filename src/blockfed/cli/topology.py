"""Commands that change a federation's machines after `blockfed init`."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    WORKER_PORT,
    DirectoryOption,
    TimeoutOption,
    parse_host_and_port,
)
from blockfed.client.connection import GATEWAY_FILE_NAME, Gateway, read_site_connection
from blockfed.client.revocations import read_revoked_ids
from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.operator.operator import Operator
from blockfed.operator.rotation import list_uninformed_sites
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import RECORD_REISSUE, Revocation
from blockfed.protocol.rpc import Role
from blockfed.security.revocation import list_previous_ids
from blockfed.server.cluster import expansion
from blockfed.server.deployment import nodes
from blockfed.server.deployment.gateway import read_search_domains, render_haproxy_config
from blockfed.server.deployment.nodes import get_listen_host
from blockfed.storage.files import write_file_durably
from blockfed.storage.records import write_record
from blockfed.transport.tls import Credentials

REISSUE_TIMEOUT_SECONDS = 5  # the cluster may be down until the new machine starts
GATEWAY_PORT = 443
GATEWAY_CONFIG_FILE_NAME = "haproxy.cfg"


def add_worker(
    address: Annotated[str, typer.Argument(metavar="HOST[:PORT]")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
) -> None:
    """Write the directory of a new worker machine."""
    host, port = parse_host_and_port(address)
    path = expansion.add_worker(directory, host, port or WORKER_PORT)
    print(f"Copy {path} to {host}, and run `blockfed worker {path.name}` there.")
    _print_gateway_reminder(directory)


def reissue_node(
    name: Annotated[str, typer.Argument(help="Such as replica-1.")],
    address: Annotated[
        str | None, typer.Option("--host", metavar="HOST[:PORT]", help="Default: the old address.")
    ] = None,
    revokes_running: Annotated[
        bool,
        typer.Option("--revoke-running", help="Revoke a worker's old key even while it is in use."),
    ] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = REISSUE_TIMEOUT_SECONDS,
) -> None:
    """Give a node's directory new keys, for a replacement machine, and revoke its old key."""
    host, port = parse_host_and_port(address) if address else (None, None)
    changed_paths, old_data_directory, previous_ids = expansion.reissue_node(
        directory, name, host, port
    )
    print(_revoke_previous_keys(directory, name, previous_ids, revokes_running, timeout))
    if old_data_directory:
        print(
            f"Moved the node's data/ to {old_data_directory}, so that no old disk is copied. Move "
            "it back only if the node has not run since, and the other nodes lack its data."
        )
    print(f"Copy {directory / nodes.NODES_DIRECTORY_NAME / name} to the new machine and start it.")
    if changed_paths:
        print("These files name the new address. Copy them to their nodes and restart those first:")
        print("\n".join(f"  {path}" for path in changed_paths))
        print("They lack any setting that you changed on a machine only; add it to them first.")
        print(
            "Once it runs, tell the sites with `blockfed node announce`. A site that misses the "
            "move of every replica needs the new connection.json."
        )
        _print_uninformed_sites(directory, timeout)
    if address or _is_route_missing(directory, name):
        _print_gateway_reminder(directory)


def _print_uninformed_sites(directory: Path, timeout: float | None) -> None:
    with suppress(TimeoutError, RequestError), Operator(directory) as operator:
        if names := list_uninformed_sites(operator, timeout):
            print(f"Warning: {format_names(names)} did not confirm the previous move.")


def _revoke_previous_keys(
    directory: Path,
    name: str,
    credential_ids: Sequence[str],
    revokes_running: bool,
    timeout: float | None,
) -> str:
    """Return the message for the operator. A node that still serves may be needed for a quorum."""
    if not credential_ids:
        return "The old credential.pem was missing or invalid, so the old key is not revoked."
    deferred = "Its old key is revoked when the new machine starts."
    try:
        with Operator(directory) as operator:
            status = operator.get_status(timeout)
            is_running_worker = any(worker.address.node == name for worker in status.workers)
            if status.replicas.get(name) or (is_running_worker and not revokes_running):
                return f"{name} still runs. {deferred}"
            request = Revocation(name=name, credential_id=credential_ids[-1])
            operator.call(RECORD_REISSUE, request, timeout)
            operator.revoke_credentials(name, credential_ids, timeout)
    except TimeoutError:
        return f"The cluster of {name} does not answer. {deferred}"
    return "Revoked the old key."


def revoke_node(
    node_directory: Annotated[Path, typer.Argument(help="Such as federation/nodes/worker-1.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Refuse the certificate in a worker's or Prometheus's directory, and its renewals."""
    peer = Credentials(node_directory).peer
    if peer.role not in (Role.WORKER, Role.MONITOR):
        raise ConfigurationError(
            f"{node_directory} belongs to {peer.role} {peer.name!r}. Use `blockfed site revoke` "
            "for a site; replicas and the operator hold the signing key and cannot be revoked"
        )
    credential_ids = (*list_previous_ids(peer.credential_id), peer.credential_id)
    with Operator(directory) as operator:
        operator.revoke_credentials(peer.name, credential_ids, timeout)
    print(f"Revoked {peer.name!r}.")


def configure_gateway(
    address: Annotated[
        str, typer.Argument(metavar="HOST[:PORT]", help="The public address. Default port: 443.")
    ],
    bind: Annotated[str | None, typer.Option(help="ADDRESS:PORT for HAProxy to listen on.")] = None,
    worker_port_count: Annotated[
        int | None,
        typer.Option(min=1, help="The processes of each worker that has no process_count."),
    ] = None,
    search_domain: Annotated[
        list[str] | None,
        typer.Option(help="Completes the nodes' names. Repeatable. Default: this machine's."),
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
) -> None:
    """Write an HAProxy configuration for one public port, and use that port in new tokens."""
    host, given_port = parse_host_and_port(address)
    port, connection = given_port or GATEWAY_PORT, read_site_connection(directory)
    port_counts = dict.fromkeys(connection.replicas, 1)
    revoked_ids = read_revoked_ids(directory)
    for worker_path, config in expansion.read_worker_configs(directory).items():
        with suppress(ConfigurationError):  # the operator may have deleted its copy of the key
            if Credentials(worker_path.parent).peer.credential_id in revoked_ids:
                continue
        if not (port_count := config.process_count or worker_port_count):
            raise ConfigurationError(
                f"{worker_path} has no process_count, so pass --worker-port-count. A worker uses "
                "one port for each core; a higher count would expose its machine's other services"
            )
        port_counts[config.address] = port_count
    bind = bind or f"{get_listen_host(host)}:{port}"
    domains = search_domain or read_search_domains()
    config_text = render_haproxy_config(port_counts, bind, search_domains=domains)
    write_file_durably(path := directory / GATEWAY_CONFIG_FILE_NAME, config_text.encode())
    write_record(directory / GATEWAY_FILE_NAME, Gateway(host=host, port=port))
    print(f"Run `haproxy -f {path}` on {host}. New tokens connect to port {port} there.")
    print(f'A site with an older token sets "gateway": ["{host}", {port}] in its connection.json.')


def _is_route_missing(directory: Path, name: str) -> bool:
    """`blockfed gateway` omits a worker while it is revoked."""
    path = directory / GATEWAY_CONFIG_FILE_NAME
    return path.exists() and name not in path.read_text().split()


def _print_gateway_reminder(directory: Path) -> None:
    if read_site_connection(directory).gateway:
        print("Before that, run `blockfed gateway` again and reload HAProxy with the new file.")
