"""An operator's requests for evaluations, and its exclusions. See journal/results-by-site.md."""

from typing import Self

from blockfed.errors import ConfigurationError
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS, ReportExclusion, RequestedEvaluation
from blockfed.model.record import Record

MAX_CHANGE_COUNT = 256  # of each kind; the cluster's state is one etcd value
EVALUATE_COMMAND = "version evaluate"  # in the audit log
EXCLUDE_COMMAND = "version exclude-report"


class EvaluationChanges(Record):
    requests: tuple[RequestedEvaluation, ...] = ()  # oldest first; they locate the late reports
    exclusions: tuple[ReportExclusion, ...] = ()

    def __bool__(self) -> bool:
        return bool(self.requests or self.exclusions)

    def get_open_requests(self, latest_number: int) -> dict[int, RequestedEvaluation]:
        """Return the newest open request of each version, by its number."""
        return {r.version_number: r for r in self.requests if r.is_open(latest_number)}

    def list_window_starts(self, number: int) -> list[int]:
        """Return the versions after which version `number` began to accept reports, ascending."""
        return sorted({number, *(r.after for r in self.requests if r.version_number == number)})

    def list_ledgers(self, number: int, latest_number: int) -> list[int]:
        """Return the versions whose ledgers can have reports on version `number`, ascending."""
        delays = range(1, MAX_REPORT_DELAY_ROUNDS + 1)
        numbers = {start + delay for start in self.list_window_starts(number) for delay in delays}
        return sorted(n for n in numbers if n <= latest_number)

    def is_final(self, number: int, latest_number: int) -> bool:
        """Return whether the ledgers up to `latest_number` have every report on a version."""
        return self.list_window_starts(number)[-1] + MAX_REPORT_DELAY_ROUNDS <= latest_number

    def add_request(self, request: RequestedEvaluation) -> Self:
        """A request replaces one with the same window, so that sites answer again."""
        if any(other.request_id == request.request_id for other in self.requests):
            return self
        others = [r for r in self.requests if r.replace(request_id=request.request_id) != request]
        if len(others) >= MAX_CHANGE_COUNT:
            raise ConfigurationError(f"a study can request at most {MAX_CHANGE_COUNT} evaluations")
        return self.replace(requests=(*others, request))

    def reopen_requests(self, latest_number: int, after: int) -> Self:
        """Give each request that is open at `latest_number` a further window after `after`."""
        requests = self.get_open_requests(latest_number).values()
        new_requests = (r.replace(after=after) for r in requests if r.after < after)
        return self.replace(requests=(*self.requests, *new_requests))

    def set_excluded(self, exclusion: ReportExclusion, is_excluded: bool) -> Self:
        others = [other for other in self.exclusions if not _is_subset(other, exclusion)]
        if not is_excluded:
            if other := next((x for x in others if _has_overlap(x, exclusion)), None):
                raise ConfigurationError(
                    f"the exclusion of {other.site!r} covers {other.metric or 'every metric'} of "
                    f"versions {other.first_version} to {other.last_version}; undo all of it"
                )
            return self.replace(exclusions=tuple(others))
        if any(_is_subset(exclusion, other) for other in self.exclusions):
            return self
        if len(others) >= MAX_CHANGE_COUNT:
            raise ConfigurationError(
                f"there are already {MAX_CHANGE_COUNT} exclusions; replace some with a range"
            )
        return self.replace(exclusions=(*others, exclusion))


def _is_subset(inner: ReportExclusion, outer: ReportExclusion) -> bool:
    numbers = inner.first_version, inner.last_version
    return all(outer.has_value(inner.site, number, inner.metric) for number in numbers)


def _has_overlap(first: ReportExclusion, second: ReportExclusion) -> bool:
    number = max(first.first_version, second.first_version)
    value = first.site, number, first.metric or second.metric
    return first.has_value(*value) and second.has_value(*value)
