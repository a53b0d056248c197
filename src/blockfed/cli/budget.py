"""A site's differential-privacy budget."""

from typing import Annotated

import typer

from blockfed.cli.options import JsonOption, SiteDirectoryArgument
from blockfed.cli.output import print_result
from blockfed.site.budget import BudgetLedger
from blockfed.site.budget_accountant import compute_epsilon, count_steps


def show_budget(
    site_directory: SiteDirectoryArgument,
    create: Annotated[
        bool, typer.Option("--create", help="Create the ledger, unless it exists.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """At a hospital: show the spent privacy budget, from the site's own ledger."""
    ledger = BudgetLedger(site_directory)
    if create:
        ledger.create_file()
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
