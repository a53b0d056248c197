"""Checks invariant 6 on the store's writes, so also for acceptances that no site has learned of.

Only a revocation, a removal from the mask roster, a rollback, staleness, or its own site's
withdrawal ends an accepted update.
"""

from blockfed.protocol.errors import RefusalReason
from blockfed.protocol.membership import SiteRecord, SiteState
from blockfed.protocol.sites import SUBMIT_UPDATE
from blockfed.server.coordinator.records import (
    BATCH_PREFIX,
    REFUSAL_PREFIX,
    SITE_PREFIX,
    BatchRecord,
    RefusalRecord,
)
from blockfed.server.masks import store as mask_store


class AcceptanceAuditor:
    def __init__(self, cluster, auditor):
        self.resend_count = 0
        self._cluster = cluster
        self._auditor = auditor
        self._acceptances = {}  # by site and update ID: the update, and its first round's number
        self._withdrawn_keys = set()
        self._removed_sites = set()  # from the mask roster
        cluster.consensus.write_observers.append(self._observe_write)
        cluster.fabric.step_observers.append(self._observe_step)
        if cluster.mask_nodes:
            cluster.mask_consensus.write_observers.append(self._observe_roster)

    def _observe_roster(self, transaction):
        self._removed_sites |= {k.removeprefix(mask_store.SITE_PREFIX) for k in transaction.deletes}

    def _observe_step(self, step, is_reply, caller, _callee, message):
        if step == SUBMIT_UPDATE.path and not is_reply and message.dropped_update_id:
            self._withdrawn_keys.add((caller.peer.name, message.dropped_update_id))

    def _observe_write(self, transaction):
        for key, value in transaction.puts.items():
            if key.startswith(BATCH_PREFIX):
                for update in BatchRecord.decode(value).updates:
                    self._record_acceptance(update)
            elif key.startswith(REFUSAL_PREFIX):
                self._check_refusal(RefusalRecord.decode(value))

    def _record_acceptance(self, update):
        key = update.site, update.update_id
        self.resend_count += key in self._acceptances
        round_number = self._auditor.state.latest.number + 1
        first, _ = self._acceptances.setdefault(key, (update, round_number))
        if update.limited_counts != first.limited_counts and key not in self._withdrawn_keys:
            detail = f"acceptance: a resend changed the limited counts of {key}"
            self._cluster.scheduler.record_failure("store", detail)

    def _check_refusal(self, record):
        key = record.site, record.update_id
        if key in self._acceptances.keys() - self._withdrawn_keys and not self._is_justified(
            record, *self._acceptances[key]
        ):
            detail = f"acceptance: {key} was accepted, then refused: {record.refusal}"
            self._cluster.scheduler.record_failure("store", detail)

    def _is_justified(self, record, update, round_number):
        state = self._auditor.state
        match record.refusal.reason:
            case RefusalReason.SITE_REVOKED:
                site = SiteRecord.decode(self._cluster.consensus.values[SITE_PREFIX + update.site])
                return site.state is SiteState.REVOKED
            case RefusalReason.INVALID_ENVELOPE:
                return update.site in self._removed_sites
            case RefusalReason.BASE_ROLLED_BACK:
                return update.base_version < state.min_base_version
            case RefusalReason.STALE_BASE_VERSION:
                return (
                    self._count_later_rounds(round_number - 1) > 0
                    and self._count_later_rounds(update.base_version)
                    > state.settings.rounds.max_staleness
                )
        return False

    def _count_later_rounds(self, number):
        return sum(not r.manifest.new_extension for r in self._auditor.versions[number + 1 :])
