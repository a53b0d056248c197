"""Checks the invariants of aggregation groups, and the content of each frame between regions."""

from collections import Counter

import numpy as np

from blockfed.model.schema import TensorKind
from blockfed.protocol import persistence, workers
from blockfed.protocol.rpc import Role
from blockfed.protocol.sites import Grant
from blockfed.server.coordinator.records import BATCH_PREFIX, BatchRecord
from blockfed.testing.history.probe import SLOT_SIZE

# These transfers stay inside one group.
GROUP_PATHS = (workers.BACK_UP_ACCUMULATORS.path, workers.READ_PARTIAL_SUMS.path)


class RegionAuditor:
    def __init__(self, cluster):
        self.counts = Counter(
            dict.fromkeys(("cross_region_sums", "restricted_sums", "fallback_updates"), 0)
        )
        self.cross_region_bytes = Counter()  # of decompressed frames, by path
        self.staged_frame_counts = Counter()  # by site, update ID and chunk index
        self._cluster = cluster
        self._fail = cluster.scheduler.record_failure
        self._upload_sites = {}  # by upload ID
        self._folding_groups = {}  # by batch ID
        self._round_sites = {}  # by the ID of each batch of the open round
        self._reduced_sites = None  # all of those when the round's first sum crossed regions
        cluster.fabric.step_observers.append(self._observe_step)
        cluster.fabric.transfer_observers.append(self._observe_frame)
        cluster.consensus.write_observers.append(self._observe_write)

    def _observe_step(self, step, is_reply, _caller, callee, message):
        if step == workers.FOLD.path and not is_reply:
            self._folding_groups.setdefault(message.sequence_id, set()).add(callee.location)

    def _observe_write(self, transaction):
        values = [value for key, value in transaction.puts.items() if key.startswith(BATCH_PREFIX)]
        if BATCH_PREFIX in transaction.deleted_prefixes:
            self._round_sites, self._reduced_sites = {}, None
        for batch in map(BatchRecord.decode, values):
            self._check_late_updates(batch)
            group_names = self._folding_groups.get(batch.batch_id, set())
            if batch.updates and group_names != {batch.group_name}:
                detail = f"a batch of {batch.group_name!r} was folded in {sorted(group_names)}"
                self._fail("store", f"groups: {detail}")
            regions = [self._cluster.fabric.nodes[update.site].region for update in batch.updates]
            region = batch.group_name.partition("/")[0]
            self.counts["fallback_updates"] += len(regions) - regions.count(region)
        if values:
            self._check_live_batches()

    def _check_late_updates(self, batch):
        """No restricted update joins a round whose sums have crossed: a retry would reveal it."""
        sites = self._round_sites[batch.batch_id] = {update.site for update in batch.updates}
        restricted_sites = sites & self._cluster.config.allowed_regions.keys()
        if self._reduced_sites and (late_sites := sorted(restricted_sites - self._reduced_sites)):
            self._fail("store", f"residency: {late_sites} joined a round whose sums have crossed")

    def _check_live_batches(self):
        """The void that removes a site's update is recorded before another group accepts one."""
        groups = {}  # by site
        for value in self._cluster.consensus.read_prefix(BATCH_PREFIX).values():
            batch = BatchRecord.decode(value)
            if batch.discards_accumulators:
                voided = batch.voided_groups or set(groups.values())
                groups = {site: name for site, name in groups.items() if name not in voided}
            for update in batch.updates:
                if update.site in groups:
                    names = groups[update.site], batch.group_name
                    self._fail("store", f"groups: {update.site} is in live batches of {names}")
                groups[update.site] = batch.group_name

    def _observe_frame(self, path, source, target, request, frame):
        if isinstance(request, Grant):
            self._upload_sites[request.upload_id] = request.site
            self._check_update_frame(request.site, path, source, target)
            if source.peer.role is Role.SITE and path != persistence.PERSIST_CHUNKS.path:
                key = request.site, request.declaration.update_id, frame.index
                self.staged_frame_counts[key] += 1
        elif path == persistence.READ_PERSISTED.path:
            self._check_update_frame(self._upload_sites[request.persisted_id], path, source, target)
        elif path in GROUP_PATHS and source.location != target.location:
            self._fail(source.name, f"groups: {path} reaches {target.name} of another group")
        if source.region != target.region:
            self.cross_region_bytes[path] += len(frame.payload)
            if path == workers.READ_ACCUMULATORS.path:
                self._check_sum_frame(source, target, frame)
                is_of_open_round = self._round_sites.keys() >= {*request.last_batch_ids.values()}
                if is_of_open_round and self._reduced_sites is None:
                    self._reduced_sites = set().union(*self._round_sites.values())

    def _is_excluded(self, site, region):
        return region not in self._cluster.config.allowed_regions.get(site, [region])

    def _check_update_frame(self, site, path, source, target):
        if self._is_excluded(site, target.region):
            detail = f"{path} sends the update of {site} to {target.name} in {target.region}"
            self._fail(source.name, f"residency: {detail}")

    def _check_sum_frame(self, source, target, frame):
        self.counts["cross_region_sums"] += 1
        if self._cluster.probe.is_masked:  # `MaskAuditor` checks that every sum is masked
            return
        chunk = self._cluster.fabric.layout.chunks[frame.index]
        sites = self._decode_sites(chunk, frame.payload)
        if any(self._is_excluded(site, target.region) for site in sites):
            self.counts["restricted_sums"] += 1
            if len(sites) < self._cluster.probe.get_min_contributors(chunk.block):
                detail = f"the sum of {sites} in {chunk.block} reaches {target.region}"
                self._fail(source.name, f"residency: {detail}")

    def _decode_sites(self, chunk, payload):
        """Return the sites whose slots are not zero in the float32 sum `payload`."""
        probe, row = self._cluster.probe, chunk.slices[0].start // chunk.value_count
        offset = probe._get_offsets(chunk.block)[-1 if chunk.kind is TensorKind.BUFFER else row]
        pattern = np.roll(np.frombuffer(payload, np.float32, probe.pattern_size), -offset)
        is_present = pattern.reshape(-1, SLOT_SIZE).any(axis=1)
        return [probe.site_names[index] for index in np.flatnonzero(is_present)]
