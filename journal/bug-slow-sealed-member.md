# A sealed round did not wait for a member that was resending

**Found by** an independent test of masked rounds, by a model. All workers restarted between the seal and the commit. One member's upload took 40% of a round, and its blocks were held
for every site as `sealed_update_lost`. Persisted updates were lost in the same way if the workers returned 25 s apart, with rounds of 50 s. Release 0.3.0 does the same.

**Cause.** The extension after a void is a fifth of a round. That suits plaintext updates, which count in the next round if they miss it. A sealed update has no later round.

**Fix.** A sealed round also stays open while a missing member's upload was active within `upload_stall_seconds`, or its update is persisted. The wait ends one duration after the
round became due, or after one of its first three voids, so that one site cannot stop the federation. An offline member without a persisted update gets only the extension, as before.

**Cost.** If the member never returns, as with a persisted update whose copies are all lost, the commit and every new update wait for that duration.

**Test.** `tests/deterministic/test_masked_rounds.py`: `test_sealed_round_waits_for_a_slow_member_for_one_duration`.
