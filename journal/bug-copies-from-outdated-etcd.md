# An outdated etcd erased the replicas' copies of the open round

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** An external etcd returned from a snapshot of the same version, and the replicas restarted. `restore --survivor` from a follower then lacked a confirmed `version name`.

**Cause.** A replica replaced its copies unless it knew that etcd was outdated. Within one version, only the leader learns that.

**Fix.** A copy drops an action or a report only once a commit explains its absence. It merges the charges, and keeps the newer statistics, as a restore does.
Freezing the copy was rejected on paper: after an undetected return, it would lack all later commands of a finished study.

**Cost.** One read of the copies at the start, and the decoding of each changed charge or statistic.

**Test.** `tests/replica/test_etcd_copies.py`.
