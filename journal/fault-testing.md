# Checking the promises on real processes

## Problem

The servers' ledger says who was counted, but a bug that loses or repeats an update usually leaves
the ledger looking right. The check has to come from what sites sent and from the committed values.

## Decoding contributors from values

| Option | Verdict |
|---|---|
| Random deltas, recomputed from the reported outcomes | What the simulator does. It detects a difference, but cannot say whose update is missing or repeated, and starts from the server's report. |
| One element per update | Exact, but the model would grow with the run. |
| One element per site, holding the update's number times its weight | Number and weight must be separated by a division, and the values grow until float32 loses small weights. |
| 16 elements per site, holding the update's number as +1 and -1 | Chosen. Signs give the update, the magnitude gives the weight, and unequal magnitudes expose two updates in one slot. |

The number is multiplied by an odd constant first, so the sums are a random walk and the tolerance
stays near 1e-5 over hundreds of rounds. A denominator that is 0.1% too large is detected. The
pattern repeats over each chunk, so chunks can have a realistic size while the record keeps one
repetition and the spread between repetitions. Each chunk rotates the pattern, which exposes
swapped chunks.

P5 needs "committed during the partition" without a server's clock. A version qualifies if it
contains an update first sent after the partition began and was seen before it ended.

## Seeded server bugs

| Bug | Reported |
|---|---|
| A fold ignores its parent accumulator | P3, P4, P6, P7 |
| One chunk skips one update of a batch | P3, P6 |
| One vote commits | P1 |
| The leader answers without confirming its leadership | P5 |
| A base counts twice | P3, P7 |
| K is ignored | P4 |
| A rollback leaves old bases valid | P2 |

The fifth was missed at first. A run of three faults has about one duplicate update, and a second
run of that length reported it, so these runs now have eight faults.

## What the runs found

No run on the unmodified servers broke P1-P9. These are the other defects:

| Defect | Cause | Fix and test |
|---|---|---|
| A worker that only sites could not reach delayed an upload by 30 s | The reply to a site's report still carried the old placement, and the 5 s suspension ended before the site's next 10 s timeout. | The reply waits up to 2 s for the new placement, and the suspension starts at 60 s. One timeout remains. `test_failures.py` |
| Found by reading the same code: such a worker was never replaced while the others were suspended | A report that named every eligible worker was blamed on the site. | Suspending the last worker readmits the others. `test_suspension.py` |
| A full-disk alert lasted until the next round's vote | Only a successful vote cleared it. | Copying the declined version clears it. `test_failures.py` |
| Three kinds of stack trace in the logs: a peer closing during a TLS handshake or before `100 Continue`, and a shielded write at the end of a term | Errors that nobody retrieved. | The first two went with the earlier transport, and the third is retrieved. A run fails on any logged trace. |

All hangs in the first runs were defects of the relay, not of the servers (`partitions.md`).

A real full disk, a 300 MB tmpfs under the leader and its etcd member, was tried once. Another
replica took over, 12 rounds committed, and the replica caught up 4 s after space was freed.

## A silent machine with both the leader and a worker

This added 9, 15 and 17 s. It had two independent causes, so each fix alone looked useless.

| Change | Seconds added |
|---|---|
| Workers read last from a replica that ignores their registration | 17-19 (5 trials) |
| A stalled upload asks the leader for a new plan, so that its 10 s timeout overlaps the 8 s call to the old leader | 9.5, then about 15 three times |
| Both | 9.2-12.8 (8 trials) |

With only the second, the logs showed exactly one worker timeout between the new placement and the
commit: the new owners read their chunks from the silent replica first.

## Slow recoveries that remain

- A replica that restarts while the majority depends on it waits out the 30 s grace period. That
  gave gaps of 36 s and 50 s between commits when one fault followed another within two seconds.
- A lagging replica whose vote is needed tries unreachable peers in turn, which once took 12 s.
- A new leader waits the full worker timeout for a silent worker, so the two detections add up. A
  shorter first timeout was not tried: it would void rounds when workers are merely busy.

## Memory over 1,200 rounds

Resident MB in the workload of `test_endurance.py`, with one refusal in each round:

| Round | Leader | Followers | Workers | etcd member |
|---|---|---|---|---|
| 50 | 117.0 | 112.1, 112.1 | 118.2, 125.4 | 56 |
| 200 | 118.8 | 113.9, 113.4 | 122.0, 125.8 | 58 |
| 600 | 125.7 | 115.8, 117.4 | 123.6, 126.9 | 64 |
| 1,000 | 130.4 | 117.2, 118.8 | 124.2, 128.3 | 70 |
| 1,200 | 132.0 | 117.2, 119.7 | 124.8, 128.4 | 73 |

The leader gained 14 kB per round, and 8 kB after round 1,000, when refusals begin to expire.
`tracemalloc` attributes only about 1 kB per round to Python objects, mostly those refusals. The
rest is mostly allocator fragmentation; see [promise-check.md](promise-check.md#memory).
