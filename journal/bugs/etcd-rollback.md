# Replicas deleted the versions that etcd had lost

**Found by** an independent test of etcd and file systems, by a model. After an external etcd returned to its own backup, all three running replicas deleted the chunks of versions 2-4 within 2 s.

**Cause.** A replica compared etcd's state only with the highest version that it had at its start.

**Fix.** It compares each state with the highest version that it knew before that read. A comparison with the current highest version would raise false alarms, because a vote can be ahead of the polled state.

**Test.** `test_running_replicas_keep_the_versions_that_etcd_has_lost`.
