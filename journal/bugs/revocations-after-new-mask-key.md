# A mask service with a new key served revoked nodes

**Found by** an independent test of the core, by a model.

**Symptom.** After the runbook for a new key, a revoked worker could download mask sums until the leader changed.

**Cause.** The leader remembered for its whole term that each mask node had the list.

**Fix.** It repeats a list that is not empty every 5 s. An unchanged list causes no write.

**Cost.** One request for each mask node in 5 s.

**Test.** `test_leader_repeats_the_revocations_for_a_service_with_a_new_key`.
