# Where operator actions are logged

An action and its log entry must be atomic, the log must last forever, and etcd must stay small. The
options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| The leader's log file | Not atomic with the action, and spread over whichever replicas led. |
| etcd keys, forever | `round close` alone can add a key per round, and the quota is 2 GiB. Not covered by the digest chain. |
| Only in the next ledger | A revocation must apply at once, and a leader can die before the next commit. |
| **etcd first, then the next ledger** | Chosen. |

The first plan deleted the filed keys one by one in the commit transaction. etcd allows 128
operations, and one round can bring 400 joins. Deleting the whole prefix is wrong too: an action can
arrive while the replicas vote on a ledger that lacks it. So keys carry their round number, and the
commit of round r deletes the prefix of round r-1 in one operation. Sequence numbers tell a new leader
which of the remaining keys are already filed.

A year has 52,000 ledgers, few of them with actions. Each names the last earlier one that has any, so
`audit actions` reads only those.

`round close` and `version rollback` are not single etcd writes. They are logged before they start, so
there can be an entry without a result, but never a result without an entry.
