# A site of an older release added noise to a masked sum

**Found by** a review of [the recorded limits](limits-without-a-fix.md), by a model.

**Symptom.** Two sites changed a block of 1.2 MB by 0.6 units, after a round of large deltas. Beside a site of 0.3.1 with 0.4 units, or one of 0.4.0 without a change, every value of the mean was off by over 1%, some by 100%.

**Cause.** The leader announced narrow chunks, and relied on each site to widen what its own values need. Release 0.3.1 widens nothing, and 0.4.0 no unchanged tensor.

**A wrong guess.** No server can undo a site's rounding, so only refusing those releases seemed to end it. But they obey the announcement, each site fetches its own, and members need not agree.

**Fix.** A site below protocol 5 is told to widen every chunk that a worker can stage.

**Cost.** Such a site uploads 8 instead of 4 bytes for each value where the leader announces narrow chunks, by default from 257 sites. The estimate of a round's ingest omits those bytes. Not timed.

**Still open.** A leader of 0.4.0 does not do this. A chunk of over 8 MiB cannot be wide, and an older site does not widen a block that exceeds the staging budget.

**Test.** `test_older_member_adds_no_noise_to_small_values` in `tests/compatibility/test_masked_releases.py`, with both releases.
