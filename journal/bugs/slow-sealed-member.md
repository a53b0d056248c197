# A sealed round did not wait for a member that was resending

**Found by** an independent test of masked rounds, by a model. All workers restarted between the seal and the commit. One member's upload took 40% of a round, and its blocks were held
for every site as `sealed_update_lost`. Persisted updates were lost in the same way if the workers returned 25 s apart, with rounds of 50 s. Release 0.3.0 does the same.

**Cause.** The extension after a void is a fifth of a round. That suits plaintext updates, which count in the next round if they miss it. A sealed update has no later round.

**Fix.** A sealed round also stays open while a missing member's upload was active within `upload_stall_seconds`, or its update is persisted. The wait ends one duration after the
round became due, or after one of its first three voids, so that one site cannot stop the federation. An offline member without a persisted update gets only the extension, as before.

**Cost.** If the member never returns, as with a persisted update whose copies are all lost, the commit and every new update wait for that duration.

**What failed.** An independent test of the first fix, by a model, found four faults.

| Fault | State |
|---|---|
| The wait kept the duration from the round's start, so with rounds of one day no setting could end it, and `status` named no site. | Fixed: a lower duration applies at once, and `status` names the members. `round close` does not end the wait, because it may be what sealed the round. |
| The round waited for a member whose blocks a revocation already held. | Fixed |
| Each new leader starts the wait again: 134 s instead of 44 s with three failovers. | Open. A bound needs the void's time in etcd. The fix stays, because without it persisted updates are lost. |
| A member in `close()` resends and persists over one link, so an upload of over half a round still misses the wait. | Open, as before the fix, and without a test of its own. |

**Test.** `tests/deterministic/test_masked_rounds.py`: `test_sealed_round_waits_for_a_slow_member_for_one_duration` and the three tests after it.
