# Storing blocks before the round closes

## Problem

Each replica receives and syncs the whole model. On 2 cores that took 11-13 s, during which no site transferred anything.
The one early vote of release 0.2.0 ran 16 s before a deadline, stopped the batches meanwhile, and was void for every
block of a later update.

## Options

| Option | Verdict |
|---|---|
| Sites download during the vote | Leaks an update if the candidate is replaced; see [prefetch.md](prefetch.md) |
| Each chunk on a different majority | Not built: a third fewer bytes for each replica, but no replica would hold a whole version |
| Replicas receive lossless steps | Built; no gain on these machines. A third fewer bytes arrive, but the base must be read and decoded. |
| Direct I/O | Not built. Reads cost 0.2 CPU s per GB instead of 0.8, but writes took 1.1 s per GB instead of 0.7. |
| **Vote on each block once all of its sites are accepted, beside the batches** | Chosen |

Admission already takes the rarest blocks first, so in `tuvara` the pathology, MRI and ECG blocks are complete long before
the last upload. Workers keep their results, and the commit's `finalize` takes 0.3 s.

## A wrong guess

The commit's vote first skipped reading back the chunks that an early vote had written in the last 60 s. A seeded
schedule flipped a bit in that interval, and a version committed with one intact copy. Now early votes read nothing
back, and the commit's vote reads everything that it reuses. Since [0.5.0](commit-path.md), it reads only the steps.

## Result

| `tuvara`, 3 replicas of 2 cores | Commit, s |
|---|---|
| Release 0.2.0 | 11.5, 13.0, 12.6, 10.9, 11.8 |
| Early votes without the read-back, which is unsafe | 2.5, 4.5, 4.0, 4.1, 6.9 |
| **Early votes** | 7.7, 6.7, 7.5, 6.5, 7.7 |

What remains are the blocks that every site trains, 0.7 GB, and often the X-ray blocks, whose last site ends with the
round. A replica stores about 230 MB/s of float32 with both cores busy.

## Uploads that wait near the deadline

No vote covered all blocks while any upload lacked a grant, because a vote once stopped the batches. One slow site that
waited for disk space thus left the whole model to the commit. Now the blocks that no pending upload declares go first,
and the others follow. Such a vote no longer suspends compaction either. Neither change was timed.
