"""Copies a restore's records, and the chunks of the versions that it retains."""

import logging

from blockfed.errors import ConfigurationError
from blockfed.model.evaluation import Summaries
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.model.schema import Schema
from blockfed.server.cluster.backup_directory import VersionDirectory
from blockfed.server.cluster.restore_source import RestoreSource
from blockfed.server.coordinator.records import SECONDS_PER_DAY, ClusterState
from blockfed.server.replica.chunk_writer import PACK_BYTES
from blockfed.server.replica.packs import PackItem

logger = logging.getLogger(__name__)


class VersionCopy:
    def __init__(self, source: RestoreSource, target: VersionDirectory) -> None:
        self._source = source
        self._target = target
        self._complete_versions: dict[int, VersionId] = {}  # the source lists all of their chunks
        self._days: dict[int, int] = {}  # of those, by number
        self.evaluated_numbers: set[int] = set()  # those of them that have a mean
        self._copied_digests: set[Digest] = set()
        self._steps: list[PackItem] = []  # for the next pack
        self._step_bytes = 0

    def copy_records(self, initial: VersionId, latest_summaries: dict[int, Summaries]) -> None:
        """Copy the verified chain. A lost record leaves a gap, which the replicas tolerate."""
        source = self._source
        self.evaluated_numbers.update(latest_summaries)
        for version, record in source.walk_chain():
            number = version.number
            if number == 0 and version != initial:
                detail = "does not belong to this node's federation"
                raise ConfigurationError(f"the history in {source.description} {detail}")
            if record is None:
                logger.warning("the record of version %d is missing or corrupt, and lost", number)
                self._target.records.mark_lost(version)
                continue
            self._target.records.commit_record(record)
            evaluations = record.ledger.evaluations
            self.evaluated_numbers.update(report.version_number for report in evaluations.reports)
            if record.chunk_digests <= source.chunk_digests:
                self._complete_versions[number] = version
                if record.manifest.rollback_of is None:  # a copy may have a lost version's number
                    self._days[number] = int(record.manifest.created_at // SECONDS_PER_DAY)
        self.evaluated_numbers &= self._complete_versions.keys()

    def copy_frozen_base(self, schema: Schema) -> None:
        for name, digests in schema.frozen_base.items():
            if not self._copy_digests(frozenset(digests)):
                detail = f"a chunk of the constant {name!r} is missing or corrupt"
                raise ConfigurationError(f"{self._source.description}: {detail}")

    def copy_chunks(self, state: ClusterState, survivor_numbers: set[int]) -> ClusterState:
        """Return `state` with the versions that are intact, and report those that are not.

        Those of `survivor_numbers` that no rule of `state` retains count as recent versions.
        The leader selects the best ones among them before it releases any.
        """
        if not self._copy_version(state.latest.number):
            detail = f"a chunk of version {state.latest.number} is missing or corrupt"
            raise ConfigurationError(f"{self._source.description}: {detail}")
        for number in sorted(survivor_numbers - self._complete_versions.keys()):
            logger.warning("version %d is not restored: its record or a chunk is missing", number)
        while True:
            restored = self._select_versions(state)
            extra_numbers = survivor_numbers - restored.archived_versions
            extra_numbers &= self._complete_versions.keys()
            recent_numbers = sorted(extra_numbers.union(restored.versions_before_loss))
            restored = restored.replace(versions_before_loss=tuple(recent_numbers))
            numbers = restored.archived_versions.union(restored.versions_before_loss)
            if not (corrupt_numbers := [n for n in numbers if not self._copy_version(n)]):
                break
            for number in corrupt_numbers:
                del self._complete_versions[number]
                logger.warning("version %d is not restored: it has a corrupt chunk", number)
        self._write_steps()
        self._target.chunks.sync_chunks()
        labels = {
            **{f"the name {name!r}": number for name, number in state.version_names.items()},
            **{f"the pin of version {number}": number for number in state.pinned_versions},
            **{f"the best version {number}": number for number in state.best_versions},
        }
        for label, number in labels.items():
            if number not in self._complete_versions:
                logger.warning("%s is lost: version %d has no intact copy", label, number)
        return restored

    def _select_versions(self, state: ClusterState) -> ClusterState:
        numbers, retention = self._complete_versions.keys(), state.settings.retention
        daily_versions = {day: n for n, day in sorted(self._days.items())[::-1] if n in numbers}
        daily_versions |= {day: n for day, n in state.daily_versions.items() if n in numbers}
        kept_days = sorted(daily_versions, reverse=True)[: retention.daily_versions]
        requests = tuple(  # an open request would retain a version without chunks
            request.replace(is_cancelled=True) if request.version_number not in numbers else request
            for request in state.evaluation_changes.requests
        )
        return state.replace(
            evaluation_changes=state.evaluation_changes.replace(requests=requests),
            daily_versions={day: daily_versions[day] for day in kept_days},
            pinned_versions=tuple(n for n in state.pinned_versions if n in numbers),
            version_names={name: n for name, n in state.version_names.items() if n in numbers},
            best_versions=tuple(n for n in state.best_versions if n in numbers),
            has_initial_version=retention.initial_version and 0 in numbers,
            versions_before_loss=tuple(n for n in state.versions_before_loss if n in numbers),
        )

    def _copy_version(self, number: int) -> bool:
        """Return whether the target now has every chunk of version `number`."""
        version = self._complete_versions.get(number)
        if version is None or (record := self._source.read_record(version)) is None:
            return False
        if not self._copy_digests(record.chunk_digests):
            return False
        for digest in record.residual_digests:  # the next round records the loss of the others
            self._copy_digests(frozenset([digest]))
        return True

    def _copy_digests(self, digests: frozenset[Digest]) -> bool:
        for digest in digests - self._copied_digests:
            if (items := self._source.chunks.read_chain(digest)) is None:
                return False
            self._copy_chain(items)
        return True

    def _copy_chain(self, items: list[PackItem]) -> None:
        """Steps stay steps, so that the target needs no more space than the source."""
        for item in reversed(items):
            if (
                digest := item.link.result_digest if item.link else item.digest
            ) in self._copied_digests:
                break
            self._copied_digests.add(digest)
            if item.link:
                self._steps.append(item)
                self._step_bytes += len(item.content)
            else:
                self._target.chunks.write_chunk(digest, item.content)
        if self._step_bytes >= PACK_BYTES:
            self._write_steps()

    def _write_steps(self) -> None:
        if self._steps:
            self._target.chunks.write_pack(self._steps)
        self._steps, self._step_bytes = [], 0
