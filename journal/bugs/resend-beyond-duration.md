# A slow site's voided update became stale during its resend

**Found by** independent tests of the core and of regions, by a model.

**Symptom.** An update was accepted at staleness S and voided. Its resend took longer than a round's duration, and was refused as `stale_base_version`.
With `allowed_regions` it was refused even if the commit's first attempt failed, and the resend was complete before the second.

**Cause.** The round waited one duration for that resend, and then began its commit. An update at S usually comes from a site whose upload spans rounds.
Once sums have crossed regions, no restricted update may join, so both symptoms come from beginning the commit too early.

**Fix.** After the first duration, the round keeps waiting while such an upload receives data, is complete, or queues behind an upload that receives data.
The limit is S + 1 durations, within which the first upload ended, and at least 4, for a slower link to another region. A site that reaches no worker still costs one duration.

**What failed.** Judging staleness only at the first acceptance needs no wait and closes every case. It is one line in `is_acceptance_pending`, and the history checker
then reported `P4: version 3 counts update 10 of site-5 with staleness 1`. No rule keeps all three of: P4, an end to every round, and every voided update.
After the void only the site has the update, and each commit ages its base.

**Open.** An update at S still becomes stale if its resend stalls for `upload_stall_seconds` after the first duration, or exceeds the limit.
A restricted site that was cut off when the commit began cannot join a second attempt: another region could subtract the two attempts' sums, which `tests/deterministic/test_region_retries.py` shows.
It would also be stale if the first attempt had succeeded.

**Cost.** After a void, one site that trickles an update at S can delay that round by the limit: 130 minutes with the defaults, instead of 10.
Revoking it ends the wait, and a lower `duration_seconds` shortens it at once.

**Test.** `tests/deterministic/test_voided_resends.py`. The open cases are in `tests/known_issues/test_regions.py`.
