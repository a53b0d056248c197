"""The final refusals that etcd stores, and the limit on each site's number of them."""

from collections import Counter
from collections.abc import Iterable

from blockfed.model.config import MAX_STALENESS_LIMIT
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.server.coordinator.state.records import RefusalRecord

# For each site, because a refusal is stored for MAX_STALENESS_LIMIT rounds.
MAX_REFUSALS_PER_ROUND = 256
STORED_REFUSAL_THRESHOLD = 1024
MAX_REFUSALS_PER_ROUND_ABOVE_THRESHOLD = 2


class RefusalTable:
    def __init__(self) -> None:
        self.records: dict[tuple[str, str], RefusalRecord] = {}  # by site and update ID
        self.round_counts: Counter[str] = Counter()  # in the open round, by site
        self._stored_counts: Counter[str] = Counter()

    def add_records(self, records: Iterable[RefusalRecord], open_round_number: int) -> None:
        for record in records:
            self.records[record.site, record.update_id] = record
            self._stored_counts[record.site] += 1
            self.round_counts[record.site] += record.round_number == open_round_number

    def remove_records(self, records: Iterable[RefusalRecord]) -> None:
        for record in records:
            del self.records[record.site, record.update_id]
            self._stored_counts[record.site] -= 1

    def list_expired_records(self, latest_number: int) -> list[RefusalRecord]:
        """Return the refusals of updates whose base is now stale under any configuration."""
        oldest_number = latest_number - MAX_STALENESS_LIMIT
        return [record for record in self.records.values() if record.round_number < oldest_number]

    def check_limit(self, site: str) -> None:
        """Raise `rate_limited` if `site` may have no further refusal in the open round."""
        count = self.round_counts[site]
        if count >= MAX_REFUSALS_PER_ROUND or (
            count >= MAX_REFUSALS_PER_ROUND_ABOVE_THRESHOLD
            and self._stored_counts[site] >= STORED_REFUSAL_THRESHOLD
        ):
            detail = f"site {site!r} had {count} refusals in this round"
            raise RequestError(ErrorCode.RATE_LIMITED, detail)
