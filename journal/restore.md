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
- Revocations since the backup are lost, so the cluster starts paused. A pause does not stop fetches, so
  `--revoke` applies them before any node starts. A survivor's versions may be newer than such a revocation,
  so the restore repeats the revocations, pins and settings in its ledgers.
- The fillers pushed every real version out of the recent ones. They now do not count.
- Workers remember the highest leader epoch, and a restored cluster starts at epoch 1. They must restart.

The backup goes onto one replica. Any replica can win the first election, so the first leader asks all
of them for a restore point before it commits version 0. Restoring onto every replica needs no such
question, but one forgotten replica could then lead and start from version 0.

An etcd snapshot was not used: it would tie backups to an etcd release, include other users' keys in
a shared cluster, and name chunks that it does not hold. With a surviving replica, `--force-new-cluster`
dropped an acknowledged write in [our trials](etcd-membership.md), and the replica's disk would then
be ahead of etcd. `restore --survivor` takes the versions from that disk instead.
