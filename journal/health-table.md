# One table of the workers' health, and probes before any blame

## The problem

Machines get slow more often than they die, and release 0.4.1 handled that worst. With one of eight workers at a tenth of its link, a round of 16 s took 70-91 s.
Timeouts suspended that worker, or its healthy backup, for 5 s at a time. The straggler detector saw only commands that succeeded.
Two silent workers were not suspected at all, because a second late machine counted as an overload.

The cause was one habit in several places: each symptom named its culprit. A failed backup blamed the end with more failures, and a late fold the worker that replied late.

## The design

| Part | Job |
|---|---|
| `rules/health.py` | The table: each worker's silence, pauses, received bytes and share, and each link's last rate or failure |
| Detectors in `workers/pool.py` | Write to it, and raise a complaint for queued streams, late replies, a timeout or a failed transfer |
| `workers/peer_probes.py` | Two peers probe each worker of a complaint, and two other workers at the same time |
| `rules/blame.py` | Decides from the table whom a complaint suspends |
| `rules/failure_policy.py` | Derives every verdict from the table |

It replaces the history of failed links, the record of repeated failures for each pair of machines, and the direct suspension after a timeout.
A failed transfer now finds the right process or machine at its first failure, where the old rules needed up to three, each with its timeout.
Crash loops, sites' reports and failures between groups still suspend directly: no worker's probe can add evidence to them.

**A worker's rate is what it receives from sites, plus what the probes add.** The probes fill what the sites leave, so the sum is its capacity, whether it is idle or saturated.
So slow sites, or a site that holds streams open, cannot make a worker look slow.

| Signal for a probe | Verdict |
|---|---|
| Bytes for each second with an open stream, while the other workers idle | The prototype. In a burst all workers are busy, so it waits until the others have finished. |
| **Bytes for each second of each stream** | Equal at all workers if the sites' links are the limit. Streams queue at a slow one at once. |

## A share in the middle of a round

The first plan lowered the slow worker's share at once. It was not built. Sites' socket buffers hold up to a shard each, and would drain through the slow link,
which the worker's remaining share needs too. The worker would also accept the moved chunks as an alternate.

So it first loses all chunks, and its reconcile lists no upload, which makes sites ask for the new routing. It returns once the group has been idle for 10 s, with 75% of its measured rate.
It is then no backup and no mirror: its partner would send it a full share of sums. With eight workers, a third of one link is 4% of the capacity, for one round.

## The wrong reference

The first version suspended a worker below 45% of two peers' probes, after one probe. On limited links that was right in every run.
At full size, with 29 workers of 2 cores and up to 46% steal, it suspended a worker in 3 of 11 healthy rounds, and each of those took 7-10 s longer.

| Received, MB/s | Median worker | Measured as |
|---|---|---|
| 136 | 224 | 33% |
| 201 | 259 | 20% |
| 149 | 256 | 41% |

Near the upload's end the peers were idle. One stream to an idle worker is far faster than a hundred to a busy one, and one second of steal did the rest.
Now the reference is at most the peers' own highest rate from sites, the limit is 40%, and two probes in a row must agree, or four above 20%.
A worker that is only below 70% is measured again between rounds, when all are idle, and the best of three probes counts.

In the trace of such a round, the resend took 2 s. The rest was serial batches afterwards.

That cap alone let a very slow worker stay for good if its peers had never been busy, as one schedule of the deterministic simulation showed. So the reference is at least a fifth of the probes' rate.
A limit of 35% missed a link that is exactly three times slower, because the probes' own bytes count twice for a moment.
An idle time of 2 s let the worker return during a slow download, which restarted it.

## Silence

A suspicion after 1 s needs independent evidence, because one lost packet delays a reconcile as long. So two peers ping the worker, each on its own connection.
The wait must also be three times the worker's own longest pause, and that of the second slowest machine. A wait in which a peer reached it is no pause.
Without the peers' confirmation, the old 3 s apply. Up to a third of the machines can be suspects at once.
Reconciles come every 0.25 s while uploads are in progress, but at most 128 in a second.

A thread that answers for a busy event loop was not built. It needs a second port, and a worker whose loop stalls delays the round as a silent one does.

## Results

See [faulty-rounds.md](faulty-rounds.md).

## Limits

- Only incoming rates are measured. A worker that only sends slowly, or loses packets during the download, is left to work stealing and the balancer.
- A probe sends at most 32 MB, so the first 0.1 s of a fast link count for much.
- With two machines, nobody is left to compare, and the rules without probes apply. So they do below feature level 6.
