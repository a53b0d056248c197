# A higher minimum withdrew an accepted update after a void

**Found by** an independent test of [the stored minimum](stored-minimum.md), by a model.

**Symptom.** `min_example_count` rose from 1 to 20 after the acceptance of 1,000 examples, and the only worker restarted. A running site withdrew its update,
which with masking also cost the other members' updates. If the job had exited, the replay counted the withdrawn update, and the next job's steps were dropped.

**Cause.** The site asks `/v1/update/find` whether the leader has accepted the update, and the reply covered only updates in the accumulators.

**Fix.** The reply also has `voided_ids`: the voided acceptances from that base that can still count, before or after the seal. Only this check reads them.
In `update_id` they would make an update wait for a voided one of the same content, which the site may be unable to resend.

**Cost.** The resend contains metrics that were verified only for the old minimum; the leader has had them since the acceptance. Every other check of the current policy,
including those of the declared and the trained counts, still precedes it. A lookup without an accepted update scans the round's acceptances; that was not timed.

**Tests.** `tests/cluster/test_voided_update_minimum.py`.

## Open: an update of 0.4.0 without the egress log

Such an update, if unaccepted, is withdrawn under an unchanged minimum above 1. Only the log says under which policy it was encoded: without it, the files have the same
content as after a raised minimum, when the update must not be sent. Two alternatives were rejected by reasoning, and not run:

- Comparing modification times would send the update after `mv` or `cp -p` of an older, stricter policy.
- Keeping it in the outbox would block the site's later updates, which wait for the outcome of a lower base.

The error claimed that it was verified only for 1, and now names the missing record. The expected failure is in `tests/known_issues/test_withdrawn_updates.py`.
