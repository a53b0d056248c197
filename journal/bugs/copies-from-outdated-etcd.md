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

**A false warning,** found by a fourth test: it also named a command that the backup had, or that the operator had repeated. A restore now omits each one whose command and arguments the audit log has
from the reused sequence number on, and prints the time and the arguments of the others.

**Repeating the lost actions was tried, and undone.** A restore repeated them if one loss had happened, and only revocations, key renewals or a pause followed it, because those commute with every command.
A fifth test showed that the audit log lacks a command that changes nothing. After the loss of `version name 1 release`, the operator ran `round pause` and `version name 0 release`, and the restore silently moved the name to 1.

**Still open:** after any logged command, it only names them. The inputs do not show the right state. Suppose that etcd loses `version unpin 3`, and the operator then runs `version name 3 release`.
One operator believes that the version is unpinned; another has seen it pinned, and therefore sends no `version pin`. The disks are the same, and a repeated `unpin` is wrong for the second.
A table of the pairs that conflict was rejected on paper for that reason, and because `model extend` and `accept-loss` conflict with commands of other kinds.

No fix was run for one more case. If nothing but such an unlogged command follows the loss, a restore repeats the lost one over it. Logging every command would end that, but would also log each retry.

**After two versions without a command,** the copy dropped a lost action, like those that a ledger has. It now drops an action only if the latest ledger's `action_count` includes its sequence number,
and otherwise keeps it as superseded, so that a restore names it. That costs one read of the latest record, in a thread, in each round that deletes an action; it was not timed.
A copy can then have a gap, which the restore's warning missed, as an independent test by a model showed: it counted only the actions before the first one. It now counts every missing sequence number.
**Still open:** a replica that was down from the loss until two versions later has not seen it. If it stays down, a restore from a later backup ignores its old rounds. If it returns after a later command has committed, the count includes the reused number.

**Cost.** One read of the copies at the start, and the decoding of each changed charge or statistic.

**Test.** `tests/replica/test_etcd_copies.py`, and `tests/known_issues/test_lost_state.py`.
