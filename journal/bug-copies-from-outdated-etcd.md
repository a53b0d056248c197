# An outdated etcd erased the replicas' copies of the open round

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** An external etcd returned from a snapshot of the same version, and the replicas restarted. `restore --survivor` from a follower then lacked a confirmed `version name`.

**Cause.** A replica replaced its copies unless it knew that etcd was outdated. Within one version, only the leader learns that.

**Fix.** A copy drops an action or a report only once a commit explains its absence. It merges the charges, and keeps the newer statistics, as a restore does.
Freezing the copy was rejected on paper: after an undetected return, it would lack all later commands of a finished study.

**A regression of that fix**, found by another model's test: after an undetected return, new actions reuse the lost ones' sequence numbers. The copy kept the higher ones,
so a restore repeated them last, and moved a name back. Now a new action in etcd removes the lost ones from the copy, and the replica logs them.
If the survivor stopped before that, the restore finds a newer action with the same number in the ledger or the backup, repeats none of the survivor's, and names them.

**A regression of that**, found by a third test: the replicas' own `revocations repeat` was such a new action, so a restore lost a confirmed name without a message.
The copy now keeps superseded and overwritten actions under their digests, and a restore names them. It does not repeat them, because their order is unknown.
A commit that the replica had not yet seen also looked like a loss, and caused a false warning. Only a new action with the same or a lower sequence number now supersedes one.

**Still open.** The warning also names a command that the backup has, or that the operator has repeated. Excluding the backup's, and printing each one's time and arguments, was not tried.

**Cost.** One read of the copies at the start, and the decoding of each changed charge or statistic.

**Test.** `tests/replica/test_etcd_copies.py`.
