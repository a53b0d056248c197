# The independent promise check

The check ran six times, each time by a model that had written none of the code. The newest is first.

## The sixth check

This covers secure aggregation, `model extend`, and the other changes since 98bd068. **No record showed a wrong value or a
lost update. Five faults of liveness or reporting were found**, and each fix has a test that fails without it. All runs shared
one 32-core virtual machine, at load averages of up to 143. A second checker, which imports nothing of the project,
recomputed each version from the sites' records. It agreed on every complete run, and failed when one update was removed.

| Found by | Fault |
|---|---|
| Seed 91,001 | A relayed poll could not be evicted. While only sites could not reach the leader, every update of a continuous site with one connection became stale. |
| The same run | A lease's release was not relayed, so each fetch by number waited 2 s and left its lease. |
| Reading | `site revoke` did not return in a paused sealed round. |
| Reading | After a loss of sealed accumulators, a new enrollment hid a member's revocation from the commit. |
| Seed 91,004 | A sealed round that had lost its accumulators waited a whole extension for a revoked member, or for a site outside the seal whose upload had moved. The first fix covered only the former. |

| Changed test | Verdict |
|---|---|
| The checker's `Extension` event | **Less strict** than the documents. It accepted a refusal that counted the extension toward S, an outcome in the extension's version, and a rollback that kept an appended block's training. All three now fail. |
| 3c962f0: idle tunnels close only after `site check` | As strict for training. `site join` and `site check` no longer run while tunnels close. |

All real runs were extended. Nested faults are not counted. The runs started from 5a40294 unless a commit is named.

| Seed | Variant | Faults | Versions | Updates | Result |
|---|---|---|---|---|---|
| 91,001 | Mixed | 11 | 280, of which 221 were observed | 698 | Timeout: the relayed poll |
| 91,001 | Mixed, with that fault first and both relay fixes | 4 | 121 | 250 | No violation |
| 91,002 | Masked | 22 | 160 | 960 | No violation |
| 91,003 | 19 extensions beside exits and kills, a rollback, a named version, a read-only site and a rotation | 18 | 175 | 513 | No violation |
| 91,004 | Masked. The leader waits after the seal for a rollback, a revocation, exits or kills. | 6 | 32 | 195 | The harness paused a sealed round, and its enrollments changed the scale. Both are fixed. |
| 91,004 | The same, after those fixes | 15 | 91 | 547 | Timeout: the whole extension |
| 91,004 | Only that fault, after the first fix | 1 | 4 | 39 | The same timeout |
| 91,004 | Only that fault, after the second fix | 2 | 21 | 141 | No violation |
| 91,005 | 1 MiB chunks, forced compaction, 4 extensions and a suspended straggler | 22 | 97 | 363 | No violation |
| 91,006 | Mixed, on 14b079b | 7 | 88 | 324 | No violation |

No deterministic schedule failed: 200 plain ones from seed 9,100,000, 150 combined from 9,200,000 and 150 masked from 9,300,000, and on
14b079b, 50 masked from 9,500,000 and 35 combined from 9,600,000. They had 3,345 node faults, 3,652 versions and 11,174 updates.
Not covered: power loss under direct I/O, separate machines, and sites that train appended blocks under random faults.

## The fifth check

This covers the servers and `Client` of 0.3.0. **It found seven faults in the product and one in the simulation; all
are fixed.** No real fault run showed any of them. The checker wrote all fixes but the first, and each has a test that
fails without it. Every run was on one 32-core virtual machine, at load averages of up to 170 from other work.

### Promises and their checks

The ordinary schedules reach little of the new code: their model is tiny, their counts are even, and their settings
never change. `python -m tests.deterministic --combined` forces those paths, all at once.

| Promise | Check |
|---|---|
| P1-P10 | The history checker, on every run below. P10 needs `--mixed`. |
| They hold with delegated chunks, compaction and early votes | Combined schedules, and one real run with those thresholds and that of the transfer threads at zero |
| A persisted update counts after any void | Combined: a site exits, and stays offline until a version has its update |
| A change of encodings loses no update; steps give every site the same values | Combined: four upload encodings, and lossless or int8 steps, change during the faults |
| A frozen block is held, and the update counts in its others | Combined, decoded from the values |
| A limited site has the ledger's weight, and no ordinary count is limited | Combined, with one count of 9,000 among counts of about 20 |
| A replica may vote without old records | Combined, with one recent record instead of 64 |
| Readers stop no round | `--mixed`, and fetches by number in the combined schedules |
| A batch fits one etcd transaction | Read. `test_largest_batch_fits_one_transaction` has the longest mask and 256 trained counts. A block can take 346 bytes where `limit_batch` assumes 275, which gives 1.3 of 1.5 MiB. |
| Revocations outlast a restore; thresholds by modality | Read, and the test suite. Real runs revoke sites and set a block's threshold. |

Not covered: int4 steps, separate machines, a model at the real thresholds, and a 0.2.0 server under faults.

### Findings

| Found by | Fault | Fix |
|---|---|---|
| Seed 7,200,032 and six others, before the code was merged | **P1.** The final vote trusted an early vote's chunks for 60 s. A chunk that was corrupted in between left a committed version intact on one disk. | Early votes read nothing back, and the final vote reads all that it reuses. |
| Seed 7,300,236 | **A confirmed update was lost.** A chunk that changed before the worker wrote it had a valid checksum of its own, so `close` confirmed it and every replay failed. | The leader compares all copies with the site's checksum, from feature level 2 on. |
| Reading, then a scripted schedule | **P2.** A cancelled stream's thread may store one more chunk. If the retry had selected a later version by then, the fetch returned a mix. The code of 0.2.0 has the same race. | A failed download drops late chunks, and waits for running writes. |
| Reading, then a real cluster | **P7.** A freeze changed an update's ID, so the retry of a committed update was refused as a duplicate. | Frozen blocks enter the ID, but are not sent. A caller that declares them still pays for their encoding. |
| Seed 7,300,242 | A delayed reply restored a removed encoding, and the next update was refused. | The newest offer decides. |
| Seed 7,200,094 | With one replica absent, a step that no replica had cost a timeout and failed the download. One site never finished a fetch. | A worker omits what a majority lacks, and the site takes the whole chunk. |
| Seed 7,400,052 | With `upload_stall_seconds` below 10, grants expired before a stream's timeout. No site reported the worker that it could not reach, and no update was accepted. | A site reports its stalled streams when its grant changes. |
| Seven of seeds 7,100,000-7,100,399 | The simulation's own: `blend_uploads` read every payload as float32, and raised. | It uses the frame's encoding. |

The first test of the expiring grants passed without the fix, because a refusal as stale also ends the retries. It now
requires that none occurs.

### Changed tests

| Change | Verdict |
|---|---|
| 19adc34: during a fault, a continuous site needs a committed update instead of a counted step | The old check was wrong, but the new one was **less strict**: a zero delta or a wrongly held block passed. Both now fail. |
| The guard's inflated count rose from 1,000,000 to 2,000,000 | It follows the intended limit, but left the old value untested. Tests now have 1,000,000, which is limited, and 1,024,001, which is refused. |
| Other refusals of counts became limits | As strict: they assert the limit or its bound, and the cluster test also the values. |
| Evaluations are no longer refused for other sites' reports | As strict: they assert the means and counts. An acknowledged report can now be absent from a mean. |
| Persistence | No assertion was removed. The setup now waits until each site knows of its acceptance. |
| A complete disk needs only the lossy steps that some replica has | Weaker by design: no vote depends on a step. |

### Runs

All real runs had `--mixed --extended`. Nested faults are not counted.

| Seed | Commit | Variant | Faults | Updates | Exits | Fetches | Violations |
|---|---|---|---|---|---|---|---|
| 7101 | 47c1788 | | 49 | 2,650 | 346 | 5,934 | 0 |
| 7302 | A draft of the delegation, compaction and early votes, with the first and sixth fix | Thresholds at zero | 40 | 2,575 | 332 | 5,511 | 0 |
| 7503 | 123ec21 | 5 replicas, int8 | 24 | 1,332 | 167 | 3,164 | 0 |
| 7604 | a054b79, after all fixes | | 18 | 741 | 84 | 1,988 | 0 |

| Deterministic seeds | Commit | Variant | Node faults | Updates | Failed |
|---|---|---|---|---|---|
| 7,100,000-7,100,399 | 47c1788 | | 2,543 | 7,245 | 7: the simulation's fault |
| 7,200,000-7,200,299 | That draft, unfixed | Delegation and early votes | 1,922 | 5,122 | 4 for P1, 1 for the missing step |
| 7,300,000-7,300,339 | The same, with compaction | Combined | 2,185 | 7,268 | 3 for P1, the lost update, the removed encoding |
| 7,400,000-7,400,599 | 18b8495 | Combined | 3,727 | 12,721 | 1: the expiring grants |
| 7,600,000-7,600,299 | a054b79 | | 2,018 | 5,583 | 0 |
| 7,700,000-7,700,239 | a054b79 | Combined | 1,630 | 5,249 | 0 |

`benchmarks/simultaneous_exit.py --cores 6`, once, on the source of e5dcfe1: all 4,000 sites were persisted without a
warning, the last after 79 s, and the replay counted all of them.

## The fourth check

This covers the changes of 0.2.0. **No record had a wrong value or outcome. The check found three faults in the
product and one in the simulation; all are fixed.** The checker wrote those fixes. Every run was on one 32-core
virtual machine, at load averages of 20-170 from other work.

### Changed tests

The `tests/faults` of 3979d57, unchanged, pass on the source of d2f6034: 70 of 70. The suite now calls
`close(persist=False)`, which is what `close()` did in 0.1.0. That keeps it as strict: with the new default, a replay
would rescue the tests of the workers' backups. But it left no fault run with the default, hence `--extended`.
Without buffer-only updates or thresholds, the history checker gives the same verdicts as before.

### New promises and their checks

| Promise | Check |
|---|---|
| An exited site's update survives a revocation and the restart of every node | The site stays offline until a resent update would be stale, so only a replay can count it |
| It survives the refusal of an early outlier | Only the test suite. In these runs the guard had medians, and refused each outlier before its fold. |
| Witnesses expose an old disk | `expose_old_disk` runs a majority without the newest versions for 40 s; P1 and P2 must hold |
| A buffer-only contribution is in the buffers alone; parameters need K trainers | Decoded from the values |
| A block below its example threshold is held, and one at it advances | Decoded from the values, with a threshold that is set during the run |
| Each acknowledged evaluation counts once | Each site's example count is one bit, so a summary's count names its sites |
| `round pause` and `config set` apply to a finalizing round | Sent at a random step, also during votes; no version may follow |
| A leased version is retained | An operator's lease across a leader's death, then an export. Sites' leases: only the test suite. |
| Best versions, version 0, backups, `accept-loss`, site policies, the adapter's rule, peer limits | Only the test suite |

### Findings

| Found by | Fault | Fix |
|---|---|---|
| Seeds 201 and 203, whose observers never finished | Every fetch by number, even of a missing version, took two units of a limit of two leases a second. A polling site was soon limited to one fetch a second. | Only a granted lease counts. |
| Deterministic seed 2,000,284 | A stream that was cancelled while a thread created its file left that file on the worker. | The thread itself marks the directory for removal. |
| Comparing the failure table with the code, then a scripted schedule | Both copies of a persisted chunk were on the pair whose loss voids the round. No random run showed it. | [A mirror outside the pair](exited-sites.md). Three machines remain a stated limit. |
| Deterministic seed 2,000,380 | The simulation's own: an exit outlasted the faults, and the last query went to a dead process. | The last phase first waits for the sites' restart, within the usual timeout. |

### Runs

Nested faults are not counted. Seeds 203 and 206 drew only from the new fault types and those that void a round.

| Seed | Commit | Variant | Faults | Updates | Exits | Buffer-only | Evaluations | Voids | Result |
|---|---|---|---|---|---|---|---|---|---|
| 201 | d2f6034 | | 40 | 860 | | | | 1 | Stopped: the lease limit. No other violation. |
| 202 | d2f6034 | 5 replicas | 40 | 920 | | | | 2 | Passed |
| 203 | d2f6034 and a draft of `--extended` | Extended | 16 | 499 | 57 | 61 | 128 | 8 | Stopped: the lease limit. No other violation. |
| 204 | 3fbe490 | Extended, 5 replicas | 49 | 1,119 | 136 | 129 | 338 | 7 | Passed |
| 205 | 3fbe490 | Extended | 49 | 1,087 | 129 | 174 | 262 | 5 | Passed |
| 206 | 3fbe490 | Extended, int8 | 27 | 589 | 60 | 82 | 210 | 18 | Passed |

After the fixes, on 6bd0c36, at load averages near 150 and with a limit of 335 s for each run:

| Seed | Variant | Faults | Updates | Exits | Result |
|---|---|---|---|---|---|
| 301 | Extended; the new fault types and two that void a round | 11 | 279 | 64 | Passed |
| 302 | Extended, 5 replicas | 20 | 429 | 45 | Passed |
| 303 | int8 | 19 of 20 | 459 | | Reached the time limit. The partial record has no violation. |

Seed 303 twice spent about 60 s in a partition that followed a replica's restart. The logs of the second show the
documented wait of a restarted replica for an absent one.

Deterministic seeds 2,000,000-2,002,999 on d2f6034 had the two failures above, in 18,980 node faults.
Seeds 2,003,000-2,005,999 passed on 3fbe490, with 19,070 node faults, 54,930 updates and 375 voided rounds.
On 6bd0c36, 1,200 seeds reached the time limit with no failure reported. Seeds 3,020,000-3,020,299 passed on bcd5efa.

After the last change to the servers and `Client`, d47b378 passed seeds 401 (`--extended`), 402 (`--extended`, 5 replicas)
and 403 (`--int8`), with 1,073 submissions, and deterministic seeds 4,010,000-4,010,599. No run had continuous sites.

### Controls

- Servers that ignore witnesses (seed 208) failed P1 at the first `expose_old_disk`: version 7 was served after 13.
- **Servers that never replay passed the first control** (seed 207): none of its four random exits fell into a voided
  round. So seeds 203-206 say little about replays. Since 6bd0c36, every site that is accepted in a paused round exits,
  and the same control (seed 209) reports 10 lost updates in three faults.

## The third check

The source is 33c3bb0, which copies version records in batches and ends a relayed call when its leader is
lost. **No record violated a promise, in 564 faults on one machine and 37 on twelve.** No run failed, and
none was repeated. [120 more faults](#after-the-last-source-change) on 6be8e1b showed no violation either.

### Promises and their checks

The list was drawn again from the requirements, the README and `docs/`. The second check's
[table](#promises-and-their-checks-1) still holds, and its checks ran again, except that of a site's full disk.
It lacked these promises:

| Promise | Check |
|---|---|
| The PyTorch loop loads whole versions, declares only trained blocks, resumes its outbox after a crash and restores its private blocks | New: `benchmarks/fault_torch_loop.py`, which gives the history checker the module's own values and the adapter's logged outcomes |
| bfloat16 uploads keep P1-P9 | The same run |
| An interrupted backup stays restorable | 20 kills of `blockfed backup` while it wrote records, each leaving a gap. Every restore succeeded, and each of five complete backups in between filled the gaps. The restored directories were not started. |
| A replica can be replaced by an empty machine | The leader's machine was destroyed and replaced |
| One lost machine adds at most 15 s and loses no contributor | `benchmarks/fault_machine_loss.py`: 56 further faults added [at most 13.7 s](../docs/guarantees.md#time-that-one-lost-machine-adds), and all 1,536 updates were counted |
| No block is older than in a counted update's base | Follows from P2's checks: revisions only grow, and no base from before a rollback counts |
| Rounds close on schedule; a held block keeps its optimizer state; revocation; evaluations are durable; flat memory and disk | Only the test suite. No fault run checks them. |

### One machine

24 cores of a 32-core AMD EPYC virtual machine, with up to six runs at once and load averages of up to 46.
Chunks are 64 KiB, with three replicas and float32, unless stated. Nested faults are not counted.
[Lowered](#whether-the-checks-can-fail) is as in the second check.

| Seed | Variant | Faults | Versions | Updates |
|---|---|---|---|---|
| 9401 | | 100 | 482 | 2,187 |
| 9402 | 5 replicas, int8 | 100 | 526 | 2,284 |
| 9403 | 5 replicas | 100 | 532 | 2,317 |
| 9404 | 2 MiB chunks, int8, 30 retained versions | 80 | 417 | 1,630 |
| 9407 | 2 MiB chunks, 5 replicas, 24 retained versions | 40 | 204 | 814 |
| 9203 | Lowered, int8: the second check's failed run | 60 | 300 | 1,339 |
| 9405 | From version 1,500 on: 12 erased disks, 6 old disks and 6 killed leaders; rounds of 0.5 s, 200 retained versions | 24 | 2,240 | 10,208 |
| 9406 | The PyTorch loop, bfloat16 uploads | 60 | 366 | 1,932 |
| **Total** | | **564** | **5,067** | **22,711** |

- **The slow catch-up is [fixed](votes-and-storage.md#copying-a-long-history).** The erasure that ended seed 9203
  took 11 s, from the kill to the next commit after the catch-up, but at about half of the earlier load. With
  1,528-2,177 versions, the twelve erasures took 18-34 s. The earlier five records a second would need 300 s.
- Seed 9406 killed about 120 site processes. Twelve updates have no outcome, each because its process died
  before `submit` returned. The loop trains a new update then, so the check allows exactly that case.
- Deterministic seeds 1,100,000-1,102,999 passed, with 20,042 node faults, 54,820 updates and 433 voided rounds.
- `benchmarks/fault_seeded_bugs.py` reported each of its seven bugs under the expected promise. With an
  adapter that skips one tensor when it loads a version, the PyTorch run reported P2.
- `benchmarks/fault_shared_directory.py` ran six times for 150 s, in simultaneous pairs of float32 and int8:
  199 kills, 362 pauses and 2,924 committed updates, with no wrong value and no exit.

**The second check's silent exits remain unexplained.** Two simultaneous runs of 150 s on the same commit,
294630b, with exit codes recorded, had no exit in 171 faults. Both failed runs had counted exactly 5, at about
the time when other runs were stopped, so an outside signal is possible but unproven. The script counts each
dead process in every iteration and replaces one at most. A single signal to all three clients would
therefore give at least 6, unless the run ended first.

### Twelve machines

The machines and the three federations were as in the second check: 40 MB on five replicas, int8 and
lowered, and 320 MB. The run took 25 minutes.

| Fault | Count |
|---|---|
| Power loss: of 1-3 replicas; of all five; of worker machines; of a site machine; of all twelve | 6; 1; 3; 3; 2 |
| Partition: sites from the leaders; sites from a worker machine; a minority; one-way; no majority | 2; 1; 3; 1; 1 |
| Pause | 4 |
| Full file system: of one replica, of all five, of a worker machine | 3 |
| Slow disk; delay and loss | 2; 1 |
| Old disk; empty disk | 1; 2 |
| The machine of all three leaders destroyed, and replaced by an empty one | 1 |
| **Total**, and 363 killed site processes | **37** |

The records have 1,321 versions and 9,498 updates. The observers waited at most 42 s for a version.

- The first partition between the sites and the leaders ended in the leaders' isolation, and the second in a
  power loss of every other replica. All three federations counted relayed updates in both.
- Power losses hit the replicas with old and empty disks 6-29 s after those disks were put in, once on a
  disk limited to 100 operations per second.
- The replacement held the latest version of every federation within 38 s of its start. The next partition
  made each majority depend on it.
- At the end, `version verify` found every record and retained chunk intact on every replica, and no server's
  disk had the private marker. All 28 accepted updates without an outcome at a restart were in the outbox.
- The leaders logged 61 early votes at 320 MB. Lowered, they logged 579, with 130 moves by speed and 547
  queued prefetches.

### Review

The changes from 4e9b458 to 33c3bb0 showed no defect, and no test became less strict. Two races in the
batched copy cost time only:

- A cancelled vote leaves its threads running. One can move a candidate record under the next vote, which
  then declines once.
- A replica that is killed between a batch's renames and its directory sync counts those records as saved,
  until its next batch syncs the directory. A power loss in between leaves a gap, which it fills from its peers.

**The int8 tolerance of 27b541a hides no lost or doubled update.** It is one quantum, 1/127 of the step's
largest value, and the workload's lightest update is 2.5 quanta. The real codec and checker were given 12,000
steps of each kind, half of them with extreme weights:

| Step | Reported |
|---|---|
| Correct | 0 |
| An update is lost, or doubled: in the sum only, or in the total weight too | 12,000 of each of the four |
| An update is doubled in the total weight only | 11,662 |

The last kind shrinks the whole step, and passes if that is by less than a quantum. Runs in float32 have no such
tolerance, and the total weight is computed alike for every encoding.

### After the last source change

In 6be8e1b, `LocalCluster` waits at its start until every replica has joined. Three simultaneous runs on that
commit, beside the test suite, each injected all 40 fault types once. **None violated a promise**, and none was repeated.

| Seed | Variant | Faults | Versions | Updates |
|---|---|---|---|---|
| 9501 | | 40 | 208 | 918 |
| 9502 | 5 replicas, int8 | 40 | 206 | 942 |
| 9503 | 2 MiB chunks | 40 | 240 | 877 |
| **Total**, with the runs on 33c3bb0 | | **684** | **5,721** | **25,448** |

No server or client code differs from 33c3bb0, so the results above still apply, and no test became less strict.
In `src/` and `tests/`, only `testing/cluster.py` and `tests/conftest.py` changed. The first adds a condition to the start, with
the same timeout, and leaves the waits after a fault as they were. The second freezes the objects that exist
after test collection, so the garbage collector still examines every object that a test creates.

### Not covered

A full-size model, more than 16 sites, placement by speed at its real thresholds, a proxy or gateway, and
bfloat16 tensors (only the upload encoding ran). The PyTorch loop and the backup met kills but no power loss, and no
restored cluster ran under load. Clock steps ran only in [an earlier run](separate-machine-faults.md), and the
control without `fsync` only in the second check. The check does not read network traffic.

## The second check

It followed the work on speed.

### Result

No record violated P1-P9, on one machine or on twelve. One local run missed the harness's 90 s limit for
a replica to catch up; see [Failed runs](#failed-runs). Its final source was 1227f0c. It differs from
294630b, on which the longer runs began, only in how the client deletes its cache files.

### Promises and their checks

| Promise | Check |
|---|---|
| P1-P9 in [guarantees.md](../docs/guarantees.md) | The history checker, on every run |
| Rounds continue through a tolerated fault, and resume after any other | Three versions during the fault and one after it, within 90 s; no client call above 180 s |
| A replica with an old, empty or full disk catches up | The local runs' disk audit; `version verify` on every machine |
| An accepted update and the highest version seen survive a site's power loss | The site's files were compared with its record before each restart. All 151 accepted updates without an outcome were in the outbox, also when every server lost power during a paused round. |
| A fetched version never changes; clients may share a directory | Sites compare one version again eight versions later. `benchmarks/fault_shared_directory.py` kills, pauses and cancels clients of one directory. |
| int8 gives every site the same bits | The history checker, within one quantum of each step |
| Sites work while only they cannot reach the leader | The new fault `partition_leader_from_sites` |
| A site's full disk loses nothing | A file size limit at four sizes, during a fetch and a submission: each raised `OSError`, and the repeated call succeeded |

### Whether the checks can fail

- `benchmarks/fault_seeded_bugs.py` reported each of its seven bugs under the expected promise.
- Without the lock on the cache's spare file, since removed, both checks of fetched versions failed.
- A federation whose replicas skipped `fsync` never recovered from its first power loss: its chunks and
  records were corrupt, and the checker reported the hang.

The fault runs had not reached most of the new code. Their model is 0.8 MB, below the thresholds of the
early vote (300 MB), of transfer threads (32 MiB) and of placement by speed. Their sites waited for the
outcome before the next version, so they were almost never offered a candidate. The workload now has
sites that prefetch, and the runs below add larger models. **Lowered** marks a copy of the source with
those thresholds at zero, an early vote in the last 60% of a round, and two prefetching sites at most.

### One machine

A 32-core AMD EPYC virtual machine, of which the runs shared 6 or 12 cores. Chunks are 64 KiB, with three
replicas, unless stated. Nested faults are not counted.

| Commit | Seed | Variant | Faults | Updates | Result |
|---|---|---|---|---|---|
| 4927e26 | 9101 | 5 replicas | 38 | 976 | Passed |
| 4927e26 | 9102, 9103 | Lowered; 9102 in int8 | 80 | 1,632 | Passed |
| 55ae077 | 9104 | 2 MiB chunks | 40 | 755 | Passed |
| eb31ef1 | 9105 | 5 replicas, int8, 512 KiB chunks | 60 | 1,261 | Passed |
| eb31ef1 | 9106 | Lowered, 5 replicas | 70 | 1,472 | Passed |
| eb31ef1 | 9107 | 40 MB in 2 MiB chunks, int8 | 40 | 715 | Passed |
| 294630b | 9201 | | 60 | 1,415 | Stopped for the next commit; no violation, but no final read |
| 294630b | 9202 | 5 replicas, int8 | 55 | 1,331 | The same |
| 294630b | 9203 | Lowered, int8 | 38 | 983 | **Catch-up timeout** |
| 294630b | 9204 | 40 MB in 2 MiB chunks | 40 | 698 | Passed |
| 1227f0c | 9301 | 5 replicas, int8 | 24 | 615 | Passed |
| 1227f0c | 9302 | 40 MB in 2 MiB chunks | 16 | 334 | Passed |

Deterministic seeds 800,000-800,899 (55ae077, lowered; 6,178 node faults) and 930,000-930,599 (1227f0c;
3,764) passed. A run from seed 910,000 on 294630b was stopped before it reported.

### Twelve machines

Five replica machines, four worker machines with two processes for each federation, and three for sites.
Every fault hit three federations at once: 12 sites on five replicas with 2 MiB chunks (24 MB, later
40 MB); 16 sites in int8, lowered; and 6 sites with 320 MB, whose source had one more log line.

| | 36e571c | 294630b, then 1227f0c |
|---|---|---|
| Power losses (of site machines; of every server) | 15 (8; 3) | 17 (7; 3) |
| Partitions, two-way and one-way | 15 | 8 |
| Pauses | 3 | 5 |
| Delay or loss; slow disk | 4; 1 | 3; 1 |
| Full file system, etcd's included | 5 | 5 |
| Old disk; empty disk | 1; 1 | 1; 1 |
| Killed site processes | 240 | 175 |
| Versions; updates | 853; 5,946 | 624; 3,799 |
| Early votes at 320 MB; when lowered | 25; 366 | 29; 283 |
| Moves by speed; queued prefetches, when lowered | 94; 322 | 55; 158 |
| Violations | 0 | 0 |

The servers' code is the same in both later commits. The sites changed to 1227f0c as they restarted: some
ran it for the last 17 faults, and all for the last 8.

### Failed runs

1. **Seed 9203: an erased replica was not caught up after 90 s.** The load average was 80, largely from
   the concurrent checks on 12 cores. The replica copied 230 version records at five a second, and then
   the chunks. The others committed throughout. The run was not repeated. `History` read and synced the
   records one at a time, so this time grew with the federation's age. It now
   [copies batches](votes-and-storage.md#copying-a-long-history).
2. **The shared-directory check reported wrong values on 294630b.** The check was wrong. If a block's
   first update has staleness 2, its weighted mean is 127.00001, and a value near zero keeps that error.
   Forcing that case reproduced it, with errors of at most 3.1e-5. The values now start at 1,024, and the
   comparison is still exact. A first test of this explanation used later updates, and seemed to refute it.
3. **Its client processes then exited without output, in two simultaneous runs** on 294630b. The kernel
   logged no crash, and the exit codes were not recorded. They are now. Three runs on 1227f0c had no such
   exit. The cause is unknown.

Seed 9101 had 57 s without a commit: two replicas had just restarted when two others were cut off. That
is the documented wait of 30 s, plus an election. In isolation it took 42 and 43 s.

### Changed tests

All changes to existing tests from f25efbc to 1227f0c were compared as syntax trees.

| Commit | Verdict |
|---|---|
| 9bcc639 | **Less strict:** merging two `wait_until` helpers raised a timeout from 30 s to 60 s. It is 30 s again. |
| 6b617dd | Stricter: a file that was corrupt before a vote is no longer exempt. |
| 05786d3, 355f474 | As strict: the removed cases moved to other files. |
| aa10eb6 | As strict: the limits are the same, and the cut-off worker is one that both sites need. |
| c290105 | As strict: the placement tests keep the chunk size that they had. |
| c08c2e9, 1227f0c, 1ebbe0c, 389f422 | They follow intended changes: the spare files, the bound on weights, and a message. |
| 27b541a | The checker's own: int8's tolerance scales with the step, so it is at most the earlier one. A first attempt with half of that failed, because equal weights near a tie round one quantum apart. The third check [reviewed it](#review). |

### Not covered

Clock steps and destroyed machines ran only in [the earlier run](separate-machine-faults.md). Nothing ran
with a full-size model, more than 16 sites, placement by speed at its real thresholds, bfloat16 outside the
deterministic tests, a proxy or gateway, or the PyTorch adapter under faults. The check does not read
network traffic, and did not time the speed targets.

## The first check

A model that had written none of the code listed the promises, used the public interfaces on real
clusters, read the core, and then ran the fault tests with new seeds.

### Promises and how each was checked

| Promise | Check | Result |
|---|---|---|
| P1-P9 in [guarantees.md](../docs/guarantees.md) | The history checker, on the runs below | No violation |
| The client's names, keywords, `str` and `Path` arguments, retries, refusal reasons and their precedence | One replica and one worker, K=1, S=0, no norm guard; 13 invalid declarations and 9 invalid tensor sets | Kept. The shape of an empty tensor is not checked, and a ragged list raises NumPy's `ValueError`. |
| Any legitimate model works | Scalar, empty, boolean, 16-bit, subnormal and 3e38 tensors; equal chunks; blocks of only constants, buffers or empty tensors | Fault 5 |
| Calls retry, take `timeout` and name the cause | Two of three replicas killed, paused or partitioned, with and without the leader, under six concurrent calls | 35 of 36 named `no_quorum`; fault 7 |
| Threads, two clients on one directory, fork, Ctrl-C | Four fetching threads during commits; PyTorch loops with `DataLoader` workers that end by `break`, an exception, `exit` and SIGINT | Faults 1, 3 and 4 |
| Commands print JSON, and errors have a non-zero status and no traceback | About 80 invocations, half of them with bad input; the fields of `simulate` and `demo` | Fault 6 |
| A caller verifies the server | Read: `open_stream` checks the node's name before any request. Only replicas and workers get server names, and etcd has its own authority. | Kept; fault 8 |
| Python 3.11 or later | 116 cluster, transport and storage tests on 3.12.1 and 3.13.0, without PyTorch | Passed; fault 2 |
| Flat server memory | Below | Fault 9; not strictly flat |

Not checked here: separate machines, the speed targets, and the dashboard. The assumptions about etcd,
safetensors and pyOpenSSL were reviewed in our code and exercised, but not compared with their source.

### Faults found and fixed

Each but the last has a regression test.

1. **A copied `Version` could give a wrong update.** `deepcopy` and `pickle` copied the number of its
   file descriptor. Once the original was freed, the delta was computed from whatever reused that
   number. A copy now reopens its base.
2. **Replicas leaked every chunk name on Python 3.12.1,** where `pathlib` interns path parts for good:
   143 bytes each, about 330 kB per round of the reference model. The chunk store uses strings.
3. A call after a fork, or from `on_progress`, blocked forever despite its timeout. It now raises.
4. A fetch of the latest version raised `VersionUnavailableError` if another thread overtook it.
5. A mask buffer of `finfo.min` overflowed its weighted sum, which held its block in every round. The
   draft configuration lists it as a constant, and `init` refuses it as a buffer.
6. With `max_norm_ratio=inf`, `status --json` and `config show --json` printed invalid JSON.
7. A timeout on a paused leader named nothing. NumPy integers were refused as version numbers.
8. `node reissue` overwrote the only record of a worker's credential ID, so its old key could never be
   revoked. The ID is now kept.
9. Each TLS handshake fragmented the heap; see below.

### Memory

Three sites, a 16 kB model, and one new client every second round. Resident MB gained from round 250
to round 5,500, in one run each:

| | Leader | Followers | Workers | etcd members |
|---|---|---|---|---|
| Before | 28.7 | 8.4, 14.9 | 1.5, 1.6 | 18-20 |
| After | 9.8 | 4.3, 6.5 | 1.5, 1.5 | 19-21 |

`tracemalloc` and `mallinfo2` showed few live bytes per round, but free holes that grew by 1.2 kB per
connection: `recv` allocated 256 KiB for each handshake message and shrank it. With 16 KiB, the holes
were 2.3 MB after 6,000 connections, against about 9 MB. Wrong guesses: cyclic garbage that waits for a
full collection, the resizing of the table of interned strings, and glibc's thread cache.

The leader still gained 1.6 kB per round after round 1,000, and no bound was shown. By design, a replica
keeps one digest per version. The rest is mostly holes; asyncio's TLS reads for etcd allocate and shrink
in the same way, but that cause was not tested.

### Three replaced tests

| Change | Verdict |
|---|---|
| The commit audit excused every file that was ever flipped on a replica | Too weak: it also excused a vote after the replica had deleted the file. It now excuses only a flipped file that was on the disk during that vote. 1,200 schedules with bit flips pass. |
| Simulated uploads wait for the interim reply | As strict: `HttpNetwork._post` does the same, and replies can still be lost after it. |
| The site memory test trains without gradient temporaries | As strict for the client: every parameter still changes, and the limit is the same. It no longer covers fragmentation by a real backward pass. |

`tests/deterministic/test_regressions.py` now replays a deposed leader's commands. It fails if either the
workers' or the replicas' epoch check is removed.

### Fault runs

With the native extensions, on one 32-core AMD EPYC virtual machine that had other load. The faults are
drawn from the types in `python -m blockfed.testing.faults run --help`: kills, pauses, partitions, and
erased, old, corrupt or full disks, among others. No run was repeated.

| Commit | Seeds (replicas) | Faults, without nested ones | Updates | Fetches | Violations |
|---|---|---|---|---|---|
| 445dca4 | 7101, 7103 (3); 7102 (5) | 135 | 3,160 | 3,786 | 0 |
| 37ad0f7, after the fixes | 8201, 8203 (3); 8202, 8204 (5) | 232 | 5,367 | 6,320 | 0 |

On 37ad0f7, deterministic seeds 700,000-702,999 had 19,834 node faults, 19,307 versions, 55,208 updates
and 378 voided rounds. None failed.
