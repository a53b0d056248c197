# A site's second update overtook its first

**Found by** an independent test of the client, by a model.

**Symptom.** After an outage of 25 s, 16 of 16 sites lost their first update as `duplicate_update`.

**Cause.** Every pending update was an independent task, and the leader served whichever asked first.

**Fix.** An update is declared only once the site's pending ones with lower bases are final. A submission first resumes
lower bases that another process has left in the outbox, and `close()` persists in the same order.

**Test.** `tests/control/test_update_delivery.py`: `test_update_waits_for_the_outcome_of_a_lower_base`.
