# Keeping compacted uploads after a fault

## Problem

At full size, a destroyed worker machine cost 60 GB of resent chunks and a destroyed leader 53 GB, of 306. One worker's
share of the unbatched updates is about 3 GB, and the leader has none. A [compaction](batch-latency.md) deleted its
members at the workers, and only the leader's memory described the sums. So any new leader or placement discarded them all.

## Options

| Option | Verdict |
|---|---|
| Record each group in etcd | Not built: a write for each compaction, and it does nothing for a lost worker |
| Back up each sum | Not built: that is a batch, whose latency compaction exists to avoid |
| Smaller batches during compaction | Not built: it shrinks the loss, and brings back the backup traffic |
| A plan that lists the chunks to resend | Not built: a new field that old sites would ignore |
| **A summed chunk stays staged: it keeps its checksum and norm, and points to its sum** | Chosen |

A compacted upload then resumes like any other. The site lists the staged chunks and sends the rest, `prepare` checks the
site's checksum over old and new chunks, and the fold adds sums and payloads alike. A sum whose chunk has moved counts
where it is, like a [delegated](work-stealing.md) chunk. After every assignment the leader prepares all uploads once,
which tells it the groups and tells the sites at once what is missing.

Correctness does not depend on the leader's view of the groups. A worker uses a sum only if the fold names exactly its
members with exactly its weights; otherwise the fold fails and the groups are sent again.

`compact` skips what is already summed, so a failed one is repeated, and resent chunks join their group's sums.

## Two smaller causes of resent bytes

- A new leader dropped a site's completion while it had no assignment, so the site went through its upload again.
- A resuming site asked only a chunk's owner for it, and resent what it had delegated. Its streams now share their listings.
  A chunk is still resent if its owner's stream ends before its delegate's starts.

## Result

In `tests/deterministic/test_compaction.py`, a lost leader costs no chunk and a lost worker exactly its own. With real
processes, `simulate tuvara --scale 0.01 --workers 6` uploads 3.1 GB. Rounds with a worker killed during the upload took 3.2,
3.2 and 3.1 GB, and one with a killed leader 3.1 GB. All counted 400 sites and were verified. The earlier code was not run
at this scale.

## Cost

A group waits for its slowest member to resend. If one stages nothing for `worker_timeout_seconds`, the others resend whole.
