# `health` passed while one replica had the versions

**Found by** an independent test of backups and restores, by a model. The restored replica lost its disk after `health` had passed, and a pinned version with it. `health` also passed while no term ever started.

**Cause.** A replica counted as caught up from its first pass, which ran while etcd was empty, and stayed so.

**Fix.** The status compares the versions on the disk with the current state, apart from the latest, which may be in transit. A leader that does not serve yet is a fault. Votes keep the old condition, because the first one precedes any state.

**Test.** `test_replica_is_not_caught_up_until_it_has_the_retained_versions` and `test_replicas_are_not_healthy_before_the_leader_serves`.
