"""Stops a leader before or after a step of a closing batch, for as long as a test requires.

While `$CLOSING_GATE_DIRECTORY/NAME` exists, the leader creates `reached` there and waits.
`slow_vote` delays the vote without that report, and starts the backup at once.
"""

import asyncio
import os
import sys
from pathlib import Path


def install_gates(directory):
    from blockfed.server.coordinator.rounds import commit, reduction
    from blockfed.server.coordinator.state.state_store import StateStore
    from blockfed.server.coordinator.updates import closing

    async def pass_gate(name):
        if (directory / name).exists() and name != "slow_vote":
            (directory / "reached").touch()
        while (directory / name).exists():
            await asyncio.sleep(0.01)

    def add_gates(owner, attribute, name, name_after="none"):
        function = getattr(owner, attribute)

        async def call_function(*arguments, **options):
            is_late_backup = options.get("skips_backup") is False
            await pass_gate("backup" if is_late_backup else name)
            result = await function(*arguments, **options)
            await pass_gate(name_after)
            return result

        setattr(owner, attribute, call_function)

    get_deadline = closing.get_acceptance_deadline

    def get_acceptance_deadline(uploads):
        is_committing = all(upload.is_claimed for upload in uploads)
        return 0 if is_committing and (directory / "slow_vote").exists() else get_deadline(uploads)

    closing.get_acceptance_deadline = get_acceptance_deadline
    add_gates(closing, "validate_batch", "prepare")
    add_gates(closing, "fold_batch", "fold")
    add_gates(closing, "record_batch", "record")
    add_gates(reduction.Reducer, "finalize_round", "finalize")
    add_gates(commit, "collect_votes", "slow_vote")
    add_gates(commit, "collect_votes", "vote")
    add_gates(StateStore, "commit_version", "commit", "reply")


if "CLOSING_GATE_DIRECTORY" in os.environ and "replica" in sys.orig_argv:
    install_gates(Path(os.environ["CLOSING_GATE_DIRECTORY"]))
