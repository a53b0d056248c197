"""What each site did last, for the dashboard."""

import time

from blockfed.model.schema import TensorKind
from blockfed.protocol.activity import SiteActivities, SiteActivity, SiteAgreement
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.rpc import Empty, Peer
from blockfed.protocol.sites import Telemetry, UpdateState
from blockfed.server.coordinator.api.code import describe_site_code
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import RefusalRecord


async def get_site_activity(context: LeaderContext, _peer: Peer, _request: Empty) -> SiteActivities:
    state_store = context.state_store
    ordered_refusals = sorted(
        context.updates.refusals.values(),
        key=lambda record: (record.round_number, record.index),
    )
    last_refusals = {record.site: record for record in ordered_refusals}
    alerts = state_store.agreements.find_alerts(state_store.sites)
    return SiteActivities(
        sites=tuple(
            _describe_site(context, site, last_refusals.get(name), alerts.get(name))
            for name, site in sorted(state_store.registry.items())
            if not site.is_enrollment_only
        ),
        block_modalities={
            name: block.config.modalities
            for name, block in context.layout.blocks.items()
            if block.trainable_chunks and not state_store.state.settings.frozen.get(name)
        },
        parameter_blocks=tuple(
            name
            for name, block in context.layout.blocks.items()
            if any(chunk.kind is TensorKind.PARAMETER for chunk in block.chunks)
        ),
        rollbacks=context.observations.rollbacks,
        extensions={
            extension.version_number: tuple(block.name for block in extension.blocks)
            for extension in state_store.round.parent.manifest.extensions
        },
    )


def _describe_site(
    context: LeaderContext,
    site: SiteRecord,
    refusal: RefusalRecord | None,
    alert: SiteAgreement | None,
) -> SiteActivity:
    open_round, observation = context.state_store.round, context.observations.sites[site.name]
    upload, contact_time = context.updates.uploads_by_site.get(site.name), observation.contact_time
    accepted = open_round.updates.get(site.name)
    update = accepted or (upload.declaration if upload else None)
    upload_base = upload.declaration.base.number if upload else None
    return SiteActivity(
        name=site.name,
        modalities=site.modalities,
        seconds_since_contact=None if contact_time is None else time.time() - contact_time,
        update_state=_get_update_state(context, site.name),
        last_counted_base=open_round.parent.ledger.last_counted_bases.get(site.name),
        last_refusal=refusal.refusal if refusal else None,
        last_refusal_round=refusal.round_number if refusal else None,
        membership=site.state,
        invitation_expires_at=site.invitation_expires_at,
        is_read_only=site.is_read_only,
        is_quarantined=site.is_quarantined,
        declared_blocks=tuple(update.example_counts) if update else (),
        buffer_only_blocks=tuple(update.buffer_only_blocks) if update else (),
        declared_base=accepted.base_version if accepted else upload_base,
        first_seen_number=observation.first_seen_number,
        declared_encoding=update.encoding if update else None,
        contributions=observation.contributions,
        release=observation.release,
        telemetry=observation.telemetry or Telemetry(),
        disagreeing_block=next(iter(alert.blocks)) if alert else None,
        code=describe_site_code(context.state_store, site.name),
    )


def _get_update_state(context: LeaderContext, site: str) -> UpdateState | None:
    if site in context.state_store.round.updates:
        return UpdateState.ACCEPTED
    if upload := context.updates.uploads_by_site.get(site):
        return upload.state
    is_refused = context.updates.count_refusals(site, context.state_store.round.number)
    return UpdateState.REFUSED if is_refused else None
