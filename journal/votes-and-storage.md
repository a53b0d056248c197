# Votes, and how a replica stores a version

## Problem

A version is saved once a majority has synced its tensors. A replica may vote, crash, and return with an
empty or an old disk before the commit transaction runs.

## What a vote names

| Option | Empty disk | Old copy of the same disk | Pins |
|---|---|---|---|
| A disk ID, stored in the data directory | Detected | Not detected: the ID is the same | Must be durable |
| **A random ID for each process start** | Detected | Detected | In memory |

The process registers its ID in etcd before it reads the latest version. So either the commit's comparison
fails, or the process sees the commit before its first garbage collection. The price is that a harmless restart
also invalidates an open vote, which costs one more finalization.

## Push or pull

The plan was for workers to push new chunks to all replicas. Replicas pull instead: a vote means "make
every chunk of this manifest durable", from the owners first and from peers otherwise. Votes, catch-up,
repair, rollback and the first distribution of version 0 are then one function, and a slow replica
slows no worker. Pulling cannot overlap finalization, because digests are known only after it. On the
baseline, finalization and the vote took 9.4 s of a 228 s round; `turnaround.md` covers the overlap with the
sites' downloads. Pushing was not built.

## Files

One file for each chunk, named by its digest, lets versions share held blocks and makes garbage collection a set
difference. Pack files would save up to 2,300 syncs for each version, but need an index and compaction. Sixteen
syncs run in parallel instead, so that they share journal commits.

Manifests and ledgers are files named by number and digest. A listing is then the index, and one corrupt file is
repaired from a peer by its digest, which one SQLite file would not allow.

## Finding an update's outcome

An index from update ID to version would grow by 58,000 entries a day. It is not needed: a site's counted
bases strictly increase and each ledger carries the last one, so a binary search over ledgers finds the only
version that can hold the update. The usual request is answered from the latest ledger alone.

## Chunks that a candidate reuses

A vote first trusted the file names, so a held block's corrupt chunk counted as stored.

| Option | Result |
|---|---|
| Trust the names, and rely on the scrub | A pass over 103 GB at 8 MiB/s takes 3.4 hours |
| Verify during the round, and remember it | Free at the commit, but needs a guess of which blocks will be held, and still leaves a gap. Not built. |
| **Read them in the vote, while the new chunks arrive** | A commit that changes every block reads nothing |

For 800 MiB on a machine with a load average of 55, in three trials: storing new chunks from memory took
1.43-1.99 s, reading them back from the disk 0.93-1.33 s, and from the page cache 0.78-0.90 s. So a held
block costs less than a changed one. A large frozen block is read at every commit.
Votes, the scrub and `version verify` bypass the cache, which would hide the disk from them.

An I/O error in the scrub used to stop the replica. The chunk now counts as missing and is overwritten from
a peer. It is not deleted: a temporary error on shared storage could then erase every copy.

The deterministic simulation no longer excuses a bit that flipped before the vote's first request.

## Copying a long history

A fault run erased a replica, which then copied 230 version records at five a second and missed the 90 s limit.
Each record cost two calls, four decodings of its manifest and three syncs, in sequence, and any error started the
walk again from the newest. A year has 52,000 versions.

Seconds to copy 2,001 records of 73 kB (300 blocks), three erasures each, beside other work:

| | Seconds |
|---|---|
| One record for each call | 62, 130, 61 |
| Up to 64 records or 4 MiB for each call, synced concurrently | 37, 72, 40 |
| **And only the manifest's header is decoded** | 8.6, 10.1, 9.5 |

We expected round trips and syncs to dominate; on loopback it was decoding and the garbage collector. The first two rows
ran at the same time, with heavy disk writes during their second erasure. Records still travel twice, because a leader with a full
disk must learn the chain without storing it. Asking a peer for its list of digests would avoid that, but nothing could verify the list.
