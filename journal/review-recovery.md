# A review of the suspected faults in recovery

A model followed the leads of earlier tests. "Read" means that only the code was examined.

## The leader's memory

One replica ran rounds of three short-lived clients. We compared `tracemalloc` snapshots, and then the size of each container attribute.

- **Reproduced and fixed.** `PersistedTable.checked_ids` kept the ID of an update that was removed during its check: 90, 285, 366 and 393 entries
  at rounds 50, 150, 250 and 350. With the fix it had 3 to 6, and no container grew steadily. The set is new in 0.3.1, so it does not explain the
  earlier 0.56 kB. The test is in `tests/deterministic/test_leader_memory.py`.
- The digest table gains 33 bytes for each version, by design.
- pydantic's cache of short strings fills slowly, and ended at 1.33 MB in a separate loop. Our wrong guess was that it explained all of the growth;
  a run without it still grew.
- With one lasting site, and a new client every 250 rounds, the leader's private memory was 90.7 MB at round 250, 92.1 MB at round 4,250 and 92.5 MB at round 7,500.
  The later slope is 0.11 kB per round, in one run. We did not repeat the run of 15,000 rounds with short-lived clients, so no bound is shown.

## Other leads

| Lead | Verdict |
|---|---|
| A cancelled vote's thread moves a candidate under the next vote | Reproduced with a scripted order, and fixed: `test_commit_succeeds_if_a_cancelled_vote_moves_the_candidate_first` |
| etcd 3.5 has no limit on a reply, so a page of large values times out in every attempt | Fixed: any failed page shrinks. Shown only with a simulated timeout, because no 3.5 binary was at hand. |
| `config show` omits `[training]` | Reproduced and fixed |
| Unsynced records, oversized transactions and shards, an unchecked external etcd, `data/` as a link or mount point, `lost+found`, a stale incarnation key, a lagging replica that counts as caught up, a wrong clock's daily version, actions that a restore did not repeat, lost ledgers | Read: fixed earlier |
| The default etcd is past its end of life | Open. No later build can be pinned; see `etcd-data-protection.md`. |
| `accept-loss` holds a vote for each skipped number, which reads the model back | Read: true. It costs only time, and the manual now says so. |
| A restore ignores a survivor's `candidates/` | Read: true. A candidate need not have committed, so it is lost like any later version. |
| A backup reads etcd under the leader's lock | Read: true. It costs only time. |
| The state exceeds a transaction | Not reproduced. By arithmetic it needs 12,000 replaced keys and about 400 kB of settings or revocations. |
| An unexpected exception in a replay ends the process | Read: true, but no trigger was found. |
| Host names are resolved in the disk's threads | Not run. A leader with a blocked disk now resigns. |
| A fork during a direct read, before Linux 5.9 | Not run |
| An erased replica's first vote takes 2.6 to 13.5 s | Partly reproduced. In 14 rejoins of an etcd member alone, it took 0.3 to 0.6 s unless it had led etcd, and 2.3 to 4.5 s if it had. The 8 s timeout in `etcd-membership.md` would explain the rest, but did not occur. |
| One commit of 12.9 s, one slow catch-up, and download timeouts on separate machines | Not run. Each was seen once, and needs an idle host or several machines. |
| The removal of members counts supervisors instead of voters | Reproduced and [fixed](bugs/divergent-etcd-member.md) |
| Two restores with the same `--highest-version` | Reproduced and [fixed](bugs/disks-before-restore.md) |
| The ranks' call counts survive a restart by `torchrun` | Reproduced, and [fixed on one node](bugs/rendezvous-after-restart.md) |

## Leads about forks

A model ran each case once, on real etcd members.

| Lead | Verdict |
|---|---|
| A divergent mask node is never admitted | Ruled out for three nodes: two old disks waited for the third, wrote no marker, and stopped when it returned. Reproduced with four old disks of five, which the manual forbids. The four kept running, and admitted the fifth only with an empty disk. That stays: an admission would discard the only copy of the lost seals, and hide the loss. The manual now asks for a new key. |
| Other founders count as no fork | Reproduced and open. Two replicas on disks from before a restore admitted the current one, which discarded its etcd data. While they were below its version 4, its `versions/` suspended the service. Once they were at version 6, it exited, and they committed version 7. The expected failure is `test_restored_member_keeps_its_data_beside_disks_from_before_the_restore`. |
| A divergent witness stores a vote, restarts, and reports the other history's number | Reproduced in the simulation, where the number on its disk rose, and [fixed](bugs/divergent-etcd-member.md#the-witnesss-versions-and-a-peer-of-030). On real processes without the fix, it was admitted before it stored a vote. |
| Forks among five replicas | Not reproduced. Three ran on snapshots, and witnesses of versions 1 and 3 returned in turn. The suspension named 1 and then 3, and outlasted a restart of one of the three. `accept-loss` refused 1. After 3, both rejoined, the second with an empty `data/`, and a round committed without two of the old three. |

No fix for the founders was attempted. The check of `record_fork` is not the cause: a restore starts with new disk IDs, so no marker conflicted. Founder IDs have no order, so counting
other founders as a fork would suspend a restored cluster for each replica that starts on its earlier `data/`.
