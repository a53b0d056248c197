# Workers and sites as witnesses

## The problem

Replica B is down. A and C commit version 2 and stop. C returns with a copy of its disk from version 1.
Only A knows that the copy is old, so after the 30 s grace period B and C formed a quorum, served version 1
as the latest and went on to commit another version 2. Workers and sites had seen the first one.

## Options

| Option | Result |
|---|---|
| An unlimited grace period | Safe, but one destroyed machine then blocks every restart. Not built. |
| Halt on a site's `highest_seen` | It is unsigned, so one faulty site could stop the federation. Not built. |
| A signed version, checked by the leader | Built. Alone it is too late: once B and C have elected a leader, Raft prefers their log to A's, and A's return recovers nothing. |
| Signed disk generations, checked before etcd starts | Built. C waits for A, whose return repairs it with no operator. Alone it misses a late witness, a single replica, an external etcd and disks that are restored together. |
| Merge the attested generations into the identity file | Less code, but disks that are restored together would all have to rejoin, with no quorum to join and no way to overrule it. Not built. |

One attestation carries both. Its HMAC key derives from the authority's key, which a replica can read without
etcd and a worker does not have. The grant key would have failed on both counts. Its hash names the cluster,
though: an old disk keeps it and a restore replaces it, so a restored cluster ignores earlier attestations.

A suspended leader starts no term, so no handler needs a check of its own. `version accept-loss` commits the
same successors as a restore, and skips a million epochs, because workers refuse those of the lost history.

## Wrong guesses

- We expected the version request to carry a site's attestation everywhere. A new process blocks on its profile
  first, and a replica without a quorum refused every site. Sites now report after `no_quorum`, to an endpoint
  that needs none.
- In the deterministic simulation with restarted workers, an overdue round committed 0.2 s after the replicas
  started, before any site had reconnected. A new process now waits until every placed worker has attested, or
  3 s from its start. A failover between running replicas does not wait.

## Limits

Workers keep the attestation in memory. A site stores it with each new version. The signature costs one HMAC
for each version or update request; we did not measure that.
