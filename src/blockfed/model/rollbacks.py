"""Which versions the latest one descends from."""

from collections.abc import Container
from typing import Self

from blockfed.model.record import Record


class RollbackIndex(Record):
    """The rollbacks, including restores, among the versions up to `last_number`."""

    last_number: int = 0
    sources: dict[int, int] = {}  # by version: the one whose content it restores

    def add_version(self, number: int, source: int | None, retained: Container[int] = ()) -> Self:
        """Return the index up to version `number`; none in between may be a rollback."""
        sources = dict(self.sources)
        if source is not None:
            if sources.get(number - 1) == source and number - 1 not in retained:
                del sources[number - 1]  # a restore has a copy for each number that it skips
            sources[number] = source
        return self.replace(last_number=number, sources=sources)

    def is_discarded(self, number: int) -> bool:
        """Return whether version `last_number` does not descend from version `number`."""
        ancestor = self.last_number
        for rollback, source in sorted(self.sources.items(), reverse=True):
            if number < rollback <= ancestor:
                ancestor = source
        return ancestor < number <= self.last_number
