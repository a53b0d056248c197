# Each new leader restarted a sealed round's wait for a member

**Found by** an independent reproduction of the recorded server issues, by a model.

**Symptom.** With two restarts of the leader, a sealed round waited 71 s instead of one duration of 30 s.

**Cause.** The wait's start and the count of voids were only in the leader's memory.

**Fix.** From feature level 5, the record that voids a sealed round has its time. A new leader continues the wait and the count from those records.
It still grants the short extension, because members need that long to find it.

**Cost.** The wait depends on the two leaders' clocks. A skew can shorten it to that extension, and cannot make it exceed one duration for each leader.

**Tests.** `test_failover_does_not_restart_the_wait_for_a_member`, `test_new_leader_waits_for_a_member_for_the_rest_of_the_duration`.
