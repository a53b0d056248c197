"""The error for an update whose base the cluster lacks.

Without the base's values, a retry cannot be told from a new update. So the leader is asked about
every update that the site has sent from that base.
"""

import asyncio
from pathlib import Path

from blockfed.client.fetch import VersionUnavailableError
from blockfed.client.site_directory import SiteDirectory
from blockfed.errors import BlockfedError
from blockfed.model.manifest import VersionId
from blockfed.protocol.errors import UpdateRefusedError
from blockfed.protocol.sites import SUBMIT_UPDATE, Declaration, SubmitRequest
from blockfed.site.privacy.egress_log import find_records, read_log
from blockfed.site.privacy.policy import PolicyFile
from blockfed.site.submission.refused_updates import list_refused_updates
from blockfed.transport.leader import LeaderClient


class UnknownOutcomeError(VersionUnavailableError):
    """An update's base is gone, but the site has sent an update from it that may have counted."""


async def create_base_error(
    site_directory: Path, leader: LeaderClient, base: VersionId, refusal: UpdateRefusedError
) -> BlockfedError:
    """Return `refusal` only if the leader refuses each of the site's updates from `base`."""
    prefix = f"the cluster no longer has version {base.number}, so nothing is sent."
    try:
        for declaration in await asyncio.to_thread(_list_declarations, site_directory, base):
            PolicyFile(site_directory).check_declaration(declaration)
            status = await leader.call(SUBMIT_UPDATE, SubmitRequest(declaration=declaration))
            if not status.refusal:
                state = f"is {status.state}"
                if status.outcome:
                    state = f"was counted in version {status.outcome.version_number}"
                return UnknownOutcomeError(f"{prefix} The site's earlier update from it {state}")
    except (BlockfedError, OSError) as error:
        return UnknownOutcomeError(f"{prefix} An earlier update from it may have counted: {error}")
    return refusal


def list_sent_blocks(site_directory: Path, base: VersionId) -> set[str]:
    """Return the blocks of the site's updates from `base`, apart from the refused updates."""
    refused_ids = list_refused_updates(site_directory)
    return {
        block
        for record in find_records(site_directory, base.digest)
        if record.kind == "update" and (declaration := record.declaration)
        if declaration.base == base and declaration.update_id not in refused_ids
        for block in declaration.example_counts
    }


def _list_declarations(site_directory: Path, base: VersionId) -> list[Declaration]:
    records = filter(None, (x.record or x.partial_record for x in read_log(site_directory)))
    study = SiteDirectory(site_directory).further_study_name
    declarations = (x.declaration for x in records if x.kind == "update" and x.study == study)
    return list({d.update_id: d for d in declarations if d and d.base == base}.values())
