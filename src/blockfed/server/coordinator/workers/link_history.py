"""Finds the machine that several failed links between workers have in common. Pure."""

from collections.abc import Container

from blockfed.protocol.workers import WorkerInfo


class LinkHistory:
    def __init__(self, lifetime_seconds: float) -> None:
        self._lifetime_seconds = lifetime_seconds
        self._failed_at: dict[tuple[WorkerInfo, WorkerInfo], float] = {}  # in both directions

    def record_failure(
        self, first: WorkerInfo, second: WorkerInfo, now: float, member_ids: Container[str]
    ) -> None:
        """Also forget old failures, and those that the end of a process explains."""
        if first.machine != second.machine:
            self._failed_at[first, second] = self._failed_at[second, first] = now
        self._failed_at = {
            link: failed_at
            for link, failed_at in self._failed_at.items()
            if now < failed_at + self._lifetime_seconds
            and all(worker.worker_id in member_ids for worker in link)
        }

    def record_success(self, worker_ids: Container[str]) -> None:
        """Forget the failures between `worker_ids`, which have all exchanged data since."""
        self._failed_at = {
            link: failed_at
            for link, failed_at in self._failed_at.items()
            if not all(worker.worker_id in worker_ids for worker in link)
        }

    def is_isolated(self, machine: str, other_machine: str) -> bool:
        """Return whether several processes of `machine` fail, with more machines than the other."""
        links = [link for link in self._failed_at if link[0].machine == machine]
        other_partners = {b.machine for a, b in self._failed_at if a.machine == other_machine}
        partner_count = len({partner.machine for _, partner in links})
        return len({worker for worker, _ in links}) > 1 and partner_count > len(other_partners)

    def has_failure(self, machine: str, other_machine: str) -> bool:
        return any((a.machine, b.machine) == (machine, other_machine) for a, b in self._failed_at)
