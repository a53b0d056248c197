# Restoring a backup under sites that saw later versions

Each site stores the highest version that it has seen, and refuses a lower or forked one. After a
restore of version 100, every site that saw version 120 would stop.

| Option | Result |
|---|---|
| Continue at 101, and have each hospital reset its site | 400 manual steps, and numbers 101-120 get a second meaning. |
| Continue at 101 in a new "generation" that sites accept | Numbers decrease for users' code, and every version ID needs another field. |
| Jump to 122, with a gap in the chain | Catch-up, outcome lookup and verification all assume consecutive numbers. |
| **Fill the gap with versions that repeat the restored content** | Chosen. Each costs one manifest and no chunk. The client is unchanged. |

Details that the first sketch missed:

- The client compares a new version's parent digest with the version that it saw, so the restored
  head must be two above the highest lost number, not one.
- Block revisions would repeat with other content, so each filler raises every revision by one.
- The server excuses an unknown digest only inside the declared range. A number that is too low
  therefore gives `forked_history`, not a silent fork; a test covers that.
- The highest number cannot be derived from the elapsed time, because rounds can close early. The
  operator must state it.
- In 0.2.0, revocations since the backup were lost (see below), so the cluster starts paused. A pause does not stop fetches, so
  `--revoke` applies them before any node starts. A survivor's versions may be newer than such a revocation,
  so the restore repeats the revocations, pins and settings in its ledgers.
- The fillers pushed every real version out of the recent ones. They now do not count.

The backup goes onto one replica. Any replica can win the first election, so the first leader asks all
of them for a restore point before it commits version 0. Restoring onto every replica needs no such
question, but one forgotten replica could then lead and start from version 0.

An etcd snapshot was not used: it would tie backups to an etcd release, include other users' keys in
a shared cluster, and name chunks that it does not hold. With a surviving replica, `--force-new-cluster`
dropped an acknowledged write in [our trials](etcd-membership.md), and the replica's disk would then
be ahead of etcd. `restore --survivor` takes the versions from that disk instead.

## Revocations since the backup

With `--revoke`, the operator had to remember every site, and nodes and replaced keys had no option at all.
Only the chosen option was built.

| Option | Verdict |
|---|---|
| Serve no site until the operator confirms the registry | Still relies on memory, and stops every honest site's fetches. |
| A log in the operator's directory | Misses other operators, the Python interface and renewals. `restore` runs on a replica, without that directory. |
| Workers report the list, as they report attestations | A revoked worker that the restore readmitted could revoke everyone, unless the list is signed. Workers keep it in memory, and a restore restarts them. |
| **A file in each replica's directory, outside `data/`** | Chosen. A restore already needs an answer from every replica, so the union is in the first state. The operator's commands also write the copies in `federation/nodes/`, from which replacement machines start. |

A revocation is never undone, so the union is always right. That also covers `accept-loss` and undetected old
disks: a replica sends the leader what the state lacks.

## Reissued keys

`node reissue` must work while the cluster is down, so it cannot rely on a call. With a random new credential ID,
nothing would connect the new key to the old one. The ID is now the first one plus a count, so the certificate proves
which IDs it replaces, and the leader revokes them when the node appears.

Revoking at once in every case was the first plan. An operator who prepares two replacement replicas would then
stop a healthy cluster, so a node that still serves keeps its key until its successor starts.

## Epochs

A restored cluster started at epoch 1. Workers delete only what is older than the leader's sequence ID, so they kept
the persisted updates of higher epochs for ever, and an old file could carry the ID of a new update.

| Option | Verdict |
|---|---|
| A starting worker deletes files of a higher epoch | Unsafe: its first reconcile may come from a deposed leader. |
| The cluster's ID in each file name | Needs no clock, but misses every file that 0.2.0 wrote. |
| The backup's epoch plus a constant | A second restore of the same backup repeats the epochs. |
| **Start at the Unix time in microseconds, and at least 10^15** | Chosen. A first restore is right under any clock. After a second one with a clock before the first, old files stay, but they have another encryption key. |
