"""A site's differential-privacy budget."""

import asyncio
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    JsonOption,
    SiteDirectoryArgument,
    TimeoutOption,
)
from blockfed.cli.output import print_result
from blockfed.client.connection import open_network
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.budget_accountant import compute_epsilon, count_steps
from blockfed.transport.leader import LeaderClient


def show_budget(
    site_directory: SiteDirectoryArgument,
    create: Annotated[
        bool, typer.Option("--create", help="Create the ledger, unless an intact one exists.")
    ] = False,
    import_charges: Annotated[
        bool,
        typer.Option(
            "--import-charges",
            help="After the loss of budget.key: add the cluster's charges without authentication.",
        ),
    ] = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """At a hospital: show the spent privacy budget, from the site's own ledger."""
    ledger = BudgetLedger(site_directory)
    if create:
        ledger.create_file()
    if import_charges:
        asyncio.run(_import_charges(ledger, timeout))
    budget, counts = ledger.read_budget(), count_steps(ledger.read_file().charges)
    spent_epsilon = compute_epsilon(counts, budget.delta)
    charges = [
        {"noise_multiplier": noise_multiplier, "sample_rate": sample_rate, "step_count": count}
        for (noise_multiplier, sample_rate), count in counts.items()
    ]
    lines = [
        f"Spent epsilon {spent_epsilon:.3f} of {budget.epsilon:g}, at delta {budget.delta:g}.",
        *(", ".join(f"{key}={value}" for key, value in charge.items()) for charge in charges),
    ]
    result = budget.model_dump() | {"spent_epsilon": spent_epsilon, "charges": charges}
    print_result(result, "\n".join(lines), as_json)


async def _import_charges(ledger: BudgetLedger, timeout: float | None) -> None:
    network, connection = open_network(ledger.directory)
    leader = LeaderClient(network, connection.replicas)
    try:
        async with network, asyncio.timeout(timeout):
            await ledger.import_charges(leader)
    except TimeoutError:
        cause = leader.describe_errors() or "no reply"
        raise TimeoutError(f"cannot import the charges within {timeout:g} s: {cause}") from None
