"""The checks that need to see inside the cluster: its disks, its store and its workers' memory."""

import functools
import json
import re
from collections import Counter

import numpy as np

from blockfed.model.record import compute_digest
from blockfed.protocol.replicas import VOTE
from blockfed.protocol.workers import FINALIZE, FOLD, RECONCILE, VERIFY_STEPS
from blockfed.server.coordinator.records import (
    BATCH_PREFIX,
    PERSISTED_PREFIX,
    STATE_KEY,
    BatchRecord,
    ClusterState,
    PersistedUpdate,
)
from blockfed.testing.faults.chunk_files import (
    INDEX_ENTRY,
    StoredPayload,
    parse_file,
    read_payloads,
    rebuild_contents,
)
from blockfed.testing.history import events
from blockfed.testing.history.events import OPERATOR
from blockfed.testing.history.ternary import list_lost_chunks
from tests.deterministic.network import MessageFaults

DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_parse_file = functools.lru_cache(1024)(parse_file)


def is_pack(file_name):
    return file_name.endswith(".pack")


def _rebuild_despite_damage(payloads, damaged_files):
    """Return the chunks with the right digest that steps rebuild from `damaged_files`.

    Adding a step can round a flipped bit of its base away, as if 0.0 became a subnormal value.
    """
    result_digests = {payload.result_digest for payload in payloads}
    payloads = list(payloads)
    for name, content in damaged_files:
        digest = compute_digest(content)
        payloads += [p._replace(base_digest=digest) for p in payloads if p.base_digest == name]
        payloads.append(StoredPayload(name, 0, content, digest))
    return {d: c for d, c in rebuild_contents(payloads).items() if d in result_digests}


class Auditor:
    def __init__(self, cluster, workload):
        self.state = None
        self.versions = []  # the committed records, by number
        self.is_void_justified = False  # more than one node has failed, or messages were faulty
        self.faulty_regions = set()  # a void of only their groups is always justified
        self.void_count = 0
        # By replica: what an injected fault removed from its disk, until it is whole again.
        self.destroyed_digests = {}
        self.corrupted_digests = {}
        # By replica and candidate: the files that were flipped after the first vote request.
        self._exempt_files = {}
        self._stored_steps = {}  # by replica: its lossy steps at the commits since it lost data
        self._cluster = cluster
        self._workload = workload
        self._fail = cluster.scheduler.record_failure
        self._candidates = {}  # by digest
        self._persisted_updates = {}  # in the store, by key
        self._once_frozen_blocks = set()
        self._last_batch_ids = {}  # by group name, of the batches in the store
        self._head_chunks = {}  # by worker ID: those whose head accumulator it is known to hold
        self._backed_up_batch_ids = set()  # those of a fold with a backup
        self._residual_holders = {}  # by digest and worker: its process, and since when
        self._message_faults_at = -1  # when messages were last faulty
        self._damaged_sizes = {}  # by node and path
        cluster.fabric.step_observers.append(self._observe_step)
        cluster.consensus.write_observers.append(self._observe_write)

    def record_corruption(self, node, path):
        """Must precede the corruption of `path`."""
        self.corrupted_digests.setdefault(node, set()).update(DIGEST_PATTERN.findall(path))
        file = path, node.disk.read_durable_image()[path]
        self._damaged_sizes[node, path] = len(file[1])
        for exempt_files in self._exempt_files.get(node, {}).values():
            exempt_files.append(file)

    def list_corrupt_replicas(self):
        """Return the replicas that have not yet recovered from an injected loss of data."""
        for losses in (self.destroyed_digests, self.corrupted_digests):
            for node in [n for n in losses if n.has_read_state and self.is_disk_complete(n)]:
                del losses[node]
        return list(self.destroyed_digests | self.corrupted_digests)

    def is_disk_complete(self, node):
        """Return whether `node` durably holds every record, and every retained version's chunks.

        It must also hold each lossy step of a recent version, and each residual of the latest, that
        any replica has, or that one has stored and no injected fault has removed.
        """
        files = {replica: self.read_intact_files(replica) for replica in self._cluster.replicas}
        for replica in self.destroyed_digests | self.corrupted_digests:
            self._stored_steps.pop(replica, None)
        known_digests = set().union(*files.values(), *self._stored_steps.values())
        residuals = self.versions[-1].residual_digests if self.versions else set()
        available_steps = (self._list_lossy_steps() | residuals) & known_digests
        return self._list_required_digests() | available_steps <= files[node].keys()

    def is_disk_minimal(self, node):
        """Return whether each file is needed, and each archived version needs no step."""
        payloads = read_payloads(node.disk.directory)
        needed_payloads, kept_digests = self._select_needed_payloads(payloads)
        names = [path.name for path in node.disk.directory.rglob("*")]
        archived_numbers = self.state.archived_versions - self.state.recent_versions
        whole_digests = {payload.digest for payload in payloads}
        return (
            {p.file_name for p in needed_payloads}.issuperset(n for n in names if is_pack(n))
            and kept_digests.issuperset(DIGEST_PATTERN.findall(" ".join(names)))
            and all(self.versions[n].chunk_digests <= whole_digests for n in archived_numbers)
        )

    def list_sparse_packs(self, node):
        """Return the names of the packs of which the retained versions need less than half."""
        payloads, surplus_bytes = read_payloads(node.disk.directory), Counter()
        needed_payloads, _ = self._select_needed_payloads(payloads)
        for payload in payloads:
            size = len(payload.content) + INDEX_ENTRY.size
            surplus_bytes[payload.file_name] += -size if payload in needed_payloads else size
        return {name for name, size in surplus_bytes.items() if size > 0 and is_pack(name)}

    def _select_needed_payloads(self, payloads):
        """Also return the digests of what the retained versions need, including chains' bases."""
        kept_digests = self._list_required_digests() | self._list_lossy_steps()
        kept_digests.update(
            *(self.versions[n].residual_digests for n in self.state.retained_versions)
        )
        whole_digests, needed = {payload.digest for payload in payloads}, set()
        while (
            steps := {p for p in payloads if p.result_digest in kept_digests - whole_digests}
            - needed
        ):
            needed |= steps
            kept_digests |= {step.base_digest for step in steps}
        return needed | {p for p in payloads if p.digest in kept_digests}, kept_digests

    def read_intact_files(self, node, extra_files=()):
        """Return the chunks and records that the durable files of `node` yield, by digest."""
        records, payloads, damaged_files = {}, [], []
        for path, content in (*node.disk.read_durable_image().items(), *extra_files):
            if path.startswith("chunks/"):
                name = path.removeprefix("chunks/")
                payloads += (file_payloads := _parse_file(name, content))
                if not file_payloads and len(content) == self._damaged_sizes.get((node, path)):
                    damaged_files.append((name, content))
            elif (match := DIGEST_PATTERN.search(path)) and (
                record := self._candidates.get(match.group())
            ):
                documents = record.manifest_json, record.ledger_json
                if all(f"{text}\n".encode() in content for text in documents):
                    records[record.digest] = content
        if damaged_files:
            records |= _rebuild_despite_damage(payloads, damaged_files)
        return records | rebuild_contents(payloads)

    def count_soft_state(self):
        """Return the number of staged uploads, accumulators and persisted updates."""
        return len(self._persisted_updates) + sum(
            len(worker.staging.uploads)
            + worker.staging.memory_bytes
            + worker.staging.disk_bytes
            + len(worker._accumulators._values)
            + len(worker._persisted._list_files())
            for worker in (node.service for node in self._cluster.workers)
        )

    def check_rollbacks(self):
        requested = {e.number: e.target for e in self._workload.events if e.kind == "rollback"}
        manifests = [record.manifest for record in self.versions]
        committed = {m.number: m.rollback_of for m in manifests if m.rollback_of is not None}
        if committed != requested:
            self._fail("store", f"the rollbacks are {committed}; the operator was told {requested}")

    def list_limited_updates(self):
        return [u for record in self.versions for u in record.ledger.updates if u.limited_counts]

    def list_effective_events(self):
        """Return the events, with the ledgers' limited counts and without omitted frozen blocks."""
        min_count = 10 * self.state.settings.rounds.max_count_ratio  # no site has fewer than 10
        for limited in self.list_limited_updates():
            if any(limited.example_counts[block] <= min_count for block in limited.limited_counts):
                self._fail("store", f"P10: the ordinary count of {limited.site} is limited")
        entries = {u.update_id: u for record in self.versions for u in record.ledger.updates}
        counts = {}  # by sequence number
        for update in (update for site in self._workload.sites for update in site.updates):
            if update.declaration and (entry := entries.get(update.declaration.update_id)):
                counts[update.event.sequence] = {
                    block: entry.limited_counts.get(block, count)
                    for block, count in update.event.example_counts.items()
                    if block in entry.example_counts or block not in self._once_frozen_blocks
                }
        return [
            event.replace(example_counts=counts[event.sequence])
            if isinstance(event, events.Submit) and event.sequence in counts
            else event
            for event in self._workload.events
        ]

    def _list_required_digests(self):
        return {record.digest for record in self.versions}.union(
            self._cluster.federation.layout.schema.frozen_digests,
            *(self.versions[number].chunk_digests for number in self.state.retained_versions),
        )

    def _list_lossy_steps(self):
        archived_numbers = self.state.archived_versions - self.state.recent_versions
        numbers = set(self.state.retained_versions) - archived_numbers
        manifests = (self.versions[number].manifest for number in numbers)
        chunks = [c for m in manifests for entry in m.blocks.values() for c in entry.chunks]
        chained_steps = {s.digest for c in chunks for s in c.steps if s.encoding != "lossless"}
        return chained_steps | {chunk.step.digest for chunk in chunks if chunk.step}

    def _observe_step(self, step, is_reply, caller, callee, message):
        if self._cluster.fabric.faults != MessageFaults():
            self._message_faults_at = self._cluster.scheduler.now
        if step == VOTE.path and not is_reply:
            self._candidates[message.record.digest] = message.record
            self._exempt_files.setdefault(callee, {}).setdefault(message.record.digest, [])
        elif step == FOLD.path and not (is_reply or message.skips_backup):
            self._backed_up_batch_ids.add(message.sequence_id)
        elif step == RECONCILE.path and is_reply:
            self._check_accumulators(callee)
        elif step in (FINALIZE.path, VERIFY_STEPS.path) and is_reply:
            for residuals in callee.service._residuals._residuals.values():
                for residual in residuals.values():
                    holders = self._residual_holders.setdefault(residual.digest, {})
                    holders.setdefault(callee, (callee.loop, self._cluster.scheduler.now))

    def _check_accumulators(self, node):
        """A running worker never deletes an accumulator that the store names as a head."""
        worker_id = node.service.info.worker_id
        last_batch_ids = self._last_batch_ids.get(node.location, {})
        chunk_indexes = set(node.service._accumulators.list_chunks(last_batch_ids))
        if deleted := self._head_chunks.get(worker_id, set()) - chunk_indexes:
            self._fail(node.name, f"deleted the head accumulators of chunks {sorted(deleted)}")
        self._head_chunks[worker_id] = chunk_indexes

    def _check_persisted_update(self, update):
        """From its record's creation to its deletion, an update's chunks survive a power loss."""
        layout = self._cluster.federation.layout
        prefix = "persisted/{}-{}-".format(*update.persisted_id)
        footer_offset = layout.size * (2 if update.declaration.wide_chunks else 1)
        missing_indexes = set(update.list_chunk_indexes(layout))
        for node in self._cluster.workers:
            for path, content in node.disk.read_durable_image().items():
                if path.startswith(prefix) and (footer := content[footer_offset:]):
                    missing_indexes -= set(map(int, json.loads(footer)["checksums"]))
        if missing_indexes:
            self._fail("store", f"no disk has chunks {sorted(missing_indexes)} of {update.key}")

    def _observe_write(self, transaction):
        for key, value in transaction.puts.items():
            if key.startswith(PERSISTED_PREFIX):
                self._persisted_updates[key] = PersistedUpdate.decode(value)
                self._check_persisted_update(self._persisted_updates[key])
        for key in transaction.deletes:
            if update := self._persisted_updates.pop(key, None):
                self._check_persisted_update(update)
        if STATE_KEY in transaction.puts:
            old_state, self.state = self.state, ClusterState.decode(transaction.puts[STATE_KEY])
            self._once_frozen_blocks.update(self.state.settings.frozen_blocks)
            if old_state is None or old_state.latest != self.state.latest:
                self._audit_commit(self._candidates[self.state.latest.digest])
            elif BATCH_PREFIX in transaction.deleted_prefixes:
                self._audit_void()
        for key, value in transaction.puts.items():
            if BATCH_PREFIX in key and (batch := BatchRecord.decode(value)).discards_accumulators:
                self._audit_void(batch.voided_groups)
            elif BATCH_PREFIX in key and batch.updates:
                self._audit_acceptance(batch)
        if transaction.deleted_prefixes or any(BATCH_PREFIX in key for key in transaction.puts):
            self._read_last_batch_ids()

    def _audit_acceptance(self, batch):
        if batch.batch_id not in self._backed_up_batch_ids:
            self._fail("store", f"batch {batch.batch_id} is recorded without a backup")

    def _audit_void(self, group_names=()):
        self.void_count += 1
        regions = {name.partition("/")[0] for name in group_names}
        if self.is_void_justified or (regions and regions <= self.faulty_regions):
            return
        subject = f"one of the groups {group_names}" if group_names else "the round"
        cause = f"the regions {sorted(self.faulty_regions)}" if self.faulty_regions else "one node"
        self._fail("store", f"{subject} was voided after the failure of {cause}")

    def _read_last_batch_ids(self):
        self._last_batch_ids = {}
        for value in self._cluster.consensus.read_prefix(BATCH_PREFIX).values():
            batch = BatchRecord.decode(value)
            if batch.discards_accumulators:
                for name in batch.voided_groups or list(self._last_batch_ids):
                    self._last_batch_ids.pop(name, None)
            for update in batch.updates:
                last_batch_ids = self._last_batch_ids.setdefault(batch.group_name, {})
                last_batch_ids |= dict.fromkeys(update.example_counts, batch.batch_id)
        self._head_chunks = {}
        for node in self._cluster.workers:
            if node.service:
                self._check_accumulators(node)

    def _audit_commit(self, record):
        number, parent = record.manifest.number, self.versions[-1] if self.versions else None
        if (number, record.manifest.parent_digest) != (
            len(self.versions),
            parent and parent.digest,
        ):
            self._fail("store", f"P1: version {number} does not extend {len(self.versions) - 1}")
            return
        self.versions.append(record)
        for block, is_frozen in self.state.settings.frozen.items():  # as an unreachable threshold
            self._workload.record(
                events.Threshold,
                OPERATOR,
                block=block,
                number=number,
                min_examples=10**12 * is_frozen,
            )
        holders, contents = [], {}
        voted_digests = record.chunk_digests | self._audit_residuals(record, parent)
        frozen_digests = self._cluster.federation.layout.schema.frozen_digests
        for node in self._cluster.replicas:
            files = self.read_intact_files(node)
            contents |= files
            self._stored_steps.setdefault(node, set()).update(self._list_lossy_steps() & set(files))
            exempt_files = self._exempt_files.get(node, {}).get(record.digest)
            digests = set(self.read_intact_files(node, exempt_files) if exempt_files else files)
            # Until the new process reads the state, its loss equals one just after this commit.
            if not node.has_read_state:
                digests |= self.destroyed_digests.get(node, set())
            if digests >= {record.digest, *voted_digests, *frozen_digests}:
                holders.append(node.name)
        if len(holders) <= len(self._cluster.replicas) // 2:
            self._fail("store", f"P1: version {number} is committed, but only on {holders}")
        elif lost_numbers := [
            n
            for n in self.state.retained_versions
            if (self.versions[n].chunk_digests | frozen_digests) - contents.keys()
        ]:
            self._fail("store", f"P1: no disk has a chunk of the retained versions {lost_numbers}")
        else:
            self._record_content(record.manifest, contents)

    def _audit_residuals(self, record, parent):
        """Return the residuals that the voters need: all but the new ones that two workers hold."""
        if chunks := list_lost_chunks(self._cluster.federation.layout, record.ledger):
            number = record.manifest.number
            self._workload.record(
                events.ResidualLoss, OPERATOR, number=number, chunks=chunks, is_audited=True
            )
            if not (self.is_void_justified or self.faulty_regions):
                self._fail("store", f"P10: version {number} lost residuals with one failed node")
            for block, positions in record.ledger.lost_residuals.items():
                for position in positions:
                    digest = parent.manifest.blocks[block].chunks[position].residual_digest
                    holders = self._residual_holders.get(digest, {}).items()
                    if len(holders) < 2 or not all(self._has_failed(n, *s) for n, s in holders):
                        detail = f"{digest} is lost, although a healthy worker held it"
                        self._fail("store", f"P10: in version {number}, {detail}")
        new_digests = record.residual_digests - (parent.residual_digests if parent else set())
        held_digests = {d for d in new_digests if len(self._residual_holders.get(d, ())) > 1}
        return record.residual_digests - held_digests

    def _has_failed(self, node, loop, held_at):
        """Return whether the process `loop` has ended, paused or lost messages since `held_at`."""
        blocked_links = self._cluster.fabric.blocked_until.items()
        ends = [until for link, until in blocked_links if node in link]
        return loop.is_dead or max(loop.paused_until, self._message_faults_at, *ends) >= held_at

    def _record_content(self, manifest, contents):
        """Give the history checker the version's values, even if no site ever fetches it."""
        layout = self._cluster.federation.layout
        content = np.zeros(layout.size, np.uint8)
        for index, stored in manifest.index_chunks(layout).items():
            content[layout.chunks[index].byte_range] = memoryview(contents[stored.digest])
        names = [name for block in layout.blocks.values() for name in block.tensor_names]
        tensors = {name: layout.view_tensor(content, name) for name in names}
        for name, digests in layout.schema.frozen_base.items():
            tensors[name] = np.frombuffer(b"".join(map(contents.get, digests)), np.float16)
        revisions = {name: entry.revision for name, entry in manifest.blocks.items()}
        blocks = self._cluster.probe.observe_version(tensors, revisions, include_patterns=True)
        self._workload.record(events.Fetch, OPERATOR, number=manifest.number, blocks=blocks)
