# An erased replica and a long history

## Problem

A replica learned the digests of past versions by walking the chain backwards, and then read every record again to
store it. Both walks preceded its first vote, and the first preceded its leadership. A year has 52,560 records of up to
1 MB each. Each digest was also a string in a dictionary, about 0.2 kB, and every vote scanned that dictionary.

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Copy faster, in larger batches or as one archive | Still proportional to the history: up to 50 GB a year |
| Skip links or a Merkle root in each manifest | Proves any old digest at once, but changes the stored format and does not cover existing histories |
| The digests in etcd | Its size and its snapshots would grow forever |
| Look up an old digest on demand | The checks of a base and of a witness would depend on a peer for each request |
| **A peer lists the digests, and the records follow in the background** | One call of 3.4 MB for a year |

## Why no promise is weaker

- P1 concerns the candidate. A vote still syncs its record and chunks, after the retained versions and the last 64
  records.
- A vote deletes no record, so voting earlier does not change the number of copies of an old one. What protects them is
  that nobody erases the next replica too early, so the replica stays `catching up` until it has them all.
- A peer lists only digests that it has linked to the requested version. They are what it would use itself as the
  leader. Each copied record then confirms or corrects its parent's digest.
- The record directly above a disk's own versions is still read before the first vote, which exposes a forked disk.

A restore from a surviving replica had relied on complete records, and now takes the missing ones from the backup.
Twenty random schedules run with a window of one record, because their histories are too short for 64.

The tensors of all retained versions are still copied before the first vote. Retention bounds them, not the history.

## Measurements

Every run of `python -m benchmarks.long_history`, in seconds, at load averages of 100-180 on 32 cores:

| Code | Versions | Takeover | First vote | All records | Audit |
|---|---|---|---|---|---|
| Before | 100 | 3.9 | 5.5 | 5.5 | 3.9 |
| Before | 5,256 | 5.9 | 15.2 | 15.2 | 35 |
| After | 100 | 3.4, 5.5, 3.4 | 2.6, 13.4, 7.2 | 2.6, 13.4, 7.2 | 2.8, 5.3, 8.1 |
| After | 300 | 6.1 | 5.9 | 6.0 | 4.3 |
| After | 5,256 | 5.4, 3.6 | 13.5, 8.2 | 44, 22 | 22, 42 |
| After | 52,560 | 3.3, 5.9 | 3.7, 10.8 | 126, 111 | 442, 441 |

The spread within one length exceeds the differences between lengths. The slow runs are probably those in which the
killed replica also led etcd. The earlier code was not run with 52,560 versions.

In the fault runs of release 0.1.0, with 1,500-2,200 versions, an erased replica caught up within 34 s.

## Resources over a year

Over 1,200 rounds with one aborted upload each, chunk bytes and open files stayed constant. Memory is not strictly flat: in a
year of rounds, a replica gains 1.7 MB and a leader about 29 MB. Manifests and ledgers are kept forever: 3.4 kB per round with
three contributors. With a year's 52,560 versions, a takeover took 6 s, and an erased replica voted after 11 s
(`python -m benchmarks.long_history`, on an overloaded 32-core virtual machine).
