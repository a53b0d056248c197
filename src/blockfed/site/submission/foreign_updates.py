"""Finds a counted update that another copy of the site's directory has sent, as before a restore.

See journal/bugs/restored-steps-after-an-update.md.
"""

import asyncio
from pathlib import Path

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.sites import FIND_UPDATE, UpdateLookup
from blockfed.site.privacy.egress_log import find_records
from blockfed.transport.leader import LeaderClient


async def find_foreign_base(
    site_directory: Path, leader: LeaderClient, base_numbers: range
) -> int | None:
    """Return the highest of `base_numbers` whose counted update is not in the egress log.

    The last of them must be the site's last counted base.
    """
    records = await asyncio.to_thread(find_records, site_directory, "declaration")
    logged = {(x.base.number, x.update_id) for record in records if (x := record.declaration)}
    for number in reversed(base_numbers):
        try:
            update = await leader.call(FIND_UPDATE, UpdateLookup(base_number=number))
        except RequestError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            return number  # every replica has lost the version that may hold it
        if update.outcome and (number, update.update_id) not in logged:
            return number
    return None
