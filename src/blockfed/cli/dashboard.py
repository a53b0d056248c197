"""The command that shows the dashboard."""

import asyncio
from typing import Annotated

import typer

from blockfed.cli.common import DEFAULT_DIRECTORY, DirectoryOption
from blockfed.cluster.shutdown import wait_for_shutdown
from blockfed.dashboard.forwarder import Forwarder
from blockfed.deployment.connection import open_network


def show_dashboard(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    port: Annotated[int, typer.Option(min=0, max=65535, help="Default: any free one.")] = 0,
) -> None:
    """Show the dashboard to a browser on this machine, until interrupted."""

    async def serve_dashboard() -> None:
        network, connection = open_network(directory)
        async with network, Forwarder(network, connection.replicas).serve_dashboard(port) as url:
            print(f"Open this link, which works once: {url}", flush=True)
            await wait_for_shutdown()

    asyncio.run(serve_dashboard())
