"""Checks that a finished study has counted every accepted update, and counts no other."""

from collections.abc import Iterator

from blockfed.testing.history.events import Accept, Finish
from blockfed.testing.history.index import History, UpdateKey, Violation


def check_finishes(history: History) -> Iterator[Violation]:
    """`check_acceptances` reports an accepted update that is refused as `study_finished`."""
    for finish in history.get_events(Finish):
        subject = f"the final version {finish.number}"
        accepts = (event for event in history.get_events(Accept) if event.precedes(finish))
        accepted_keys = {UpdateKey(event.actor, event.sequence) for event in accepts}
        for key, outcome in history.outcomes.items():
            if (number := outcome.version_number) is None or number <= finish.number:
                continue
            if key in accepted_keys:
                yield Violation("finish", f"{key} was accepted before {subject}, which lacks it")
            elif history.skip_rollbacks(number - 1) == finish.number:
                yield Violation("finish", f"{key} counted in the round after {subject}")
