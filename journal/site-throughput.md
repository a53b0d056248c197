# The speed of a site and of the commands

The goal for one site is 1 GB/s each way, and for a submission that means from the call until
acceptance. `benchmarks/interfaces.py` times every interface, and
[docs/client.md](../docs/client.md#speed) has the current figures.

Two 32-vCPU machines appear below, and figures compare only within one table. **Loaded** is an AMD EPYC
of family 26, 6 cores of it, at a load average of 20-50. **Idle** is one of family 25, with slower cores.

## The first gaps

Single runs on a 32-vCPU machine at a load average of 60-80.

| Gap | Cause | Before | After |
|---|---|---|---|
| Adapter, 3,000 blocks | Each block searched every module and parameter | Unfinished after about 3 minutes | 1.4 CPU s |
| `init`, 3,000 blocks | Each pattern met each name; blocks were synced one by one | 28 s, 13.7 CPU s | 6.5 s, 4.6 CPU s |
| Every process's start | Importing `ml_dtypes`, now done only for bfloat16 | 2.6-3.0 s | 1.4 s |

`submit` also compared every tensor for every block; that was fixed without a measurement before it.

## Threads for each chunk

One site, 0.62 GB, 3 replicas and 4 workers on one otherwise idle 32-vCPU machine. Its host was
oversubscribed (38-244 s of vCPU wait in each 2-minute run), and the variants ran in a fixed order.
GB/s, as the median and range of six transfers:

| Variant | Submit | Fetch | Fetch, CPU s |
|---|---|---|---|
| A thread for each chunk | 0.26 (0.16-0.37) | 0.41 (0.30-0.79) | 1.6 |
| Hashing on the event loop, and one encoding thread | 0.38 (0.33-0.50) | 0.55 (0.49-0.86) | 1.3 |
| Hashing, reads and writes on the event loop | 0.36 (0.17-0.53) | 0.68 (0.53-0.83) | 0.9 |
| No `fallocate` | 0.30 (0.23-0.45) | 0.69 (0.65-0.73) | 1.4 |
| Sync before the upload, default switch interval | 0.25 (0.20-0.33) | 0.61 (0.34-0.80) | 1.4 |

The first and the last row run nearly the same fetch, so the noise is at least 50%, and no change has
a proven gain. **The guess that a thread for each chunk would help looks wrong**: it costs half as
much CPU again and is no faster. The likely cause, not profiled, is that the TLS session releases the
GIL for every 16 KiB record, so each helper thread forces hand-overs. Work on the event loop alone
takes about 1.5 CPU s per GB here, so 1 GB/s needs parallelism without that contention, such as a
native record loop. A submit also waits for the disk, which wrote and synced 1.1-1.5 GB/s, and for the
fold and its backup. In isolation, `fallocate` cut a write from 0.33 to 0.21 CPU s per GB.

### Removing the threads

A second comparison alternated the two variants four times: a new process each time, 1 GB in 100
tensors, 1 replica and 4 workers on 18 cores, with other work on the remaining ones.

| Variant | Fetch, GB/s | Fetch, CPU s | Submit, GB/s | Sending alone, s |
|---|---|---|---|---|
| A thread for each chunk (commit 9a69f2f) | 0.93, 0.20, 0.82, 0.89 | 1.7-8.9 | 0.54, 0.20, 0.57, 0.52 | 0.90-1.03 |
| **On the event loop** | 1.37, 0.97, 1.31, 1.12 | 0.7-0.9 | 0.31, 0.70, 0.75, 0.70 | 0.54-0.56 |

The threads were removed. A submit was then three serial phases: 0.45 s to encode into the outbox, 0.55 s
to send, and about 0.4 s for the sync, the fold and its backup (2.2 s once). The first cannot overlap the
second while the update's ID is a digest of its content, because the declaration needs that ID.

## The roofline

Seconds per GB of each step alone, on one thread and 512 MiB, loaded:

| Step | Wall | CPU | | Step | Wall | CPU |
|---|---|---|---|---|---|---|
| `pread` from the page cache | 0.07 | 0.07 | | Write a new file | 0.13-0.17, or 3-4 | The same |
| Subtract, one input out of cache | 0.08 | 0.08 | | Overwrite a file | 0.10 | 0.10 |
| XXH3, in cache | 0.013 | 0.013 | | Sync it | 0.35 (idle: 0.21) | 0.07 |
| BLAKE3, in cache | 0.15 | 0.15 | | Delete it | 0.30 | 0.10 |
| First write to a private mapping | 0.9-1.1 | The same | | `O_DIRECT` write / read of 1 MiB | 0.6 / 0.6 | 0.08 / 0.09 |

The 3-4 s apply when the hypervisor has taken the free pages back, which it does within seconds.

Encoding therefore needs 0.27 CPU s per GB, and sending 0.08 plus about 0.45 for TLS and TCP. The sync
hides behind the send, and the servers' fold and backup add 0.3-0.4 s. On one thread that is 1.15 s, so
**1 GB/s needs parallel threads**; the profile of the send had no item above 14%. The client was
further off: 49% of its samples were copies into new file pages, and spinning on the file's write lock.

## Each change

Seconds per GB, with CPU seconds in parentheses. Medians of 3-5 rounds of one process with 0.5-1 GB.

| Change | Measured | Before | After |
|---|---|---|---|
| Overwrite a spare outbox and cache file | Submit, idle | 1.85 (1.38) | 1.44 (1.23) |
| | Fetch, idle | 1.13 (1.09) | 0.97 (0.95) |
| | Worst submit of 5, loaded | 6.0 (11.2) | 1.9 (1.9) |
| Subtract into the buffer that holds the base | Encode in isolation, 4 threads, loaded | 0.20 (0.51) | 0.14 (0.40) |
| Two encoding threads for float32, not four | The same | 0.14 (0.40) | 0.14 (0.27) |
| Four for 16-bit tensors, not two | Encode bfloat16, loaded | 0.44 (0.84) | 0.26 (0.91) |
| One checksum of each sent chunk, not two | Share of the send's profile | 6% | Not measured |
| Whole transfers on four threads | Send, loaded, two runs | 0.59, 0.48 (0.58, 0.51) | 0.40, 0.32 (0.80, 0.68) |
| | Fetch, the same runs | 1.03, 0.90 (0.97, 0.85) | 0.80, 0.42 (1.26, 0.86) |
| Write safetensors through a 1 MiB copy | Write from a mapping, loaded | 0.69-0.89 | 0.26-0.35 |
| `gc.freeze` before a command | Seconds for a command that does nothing | 1.00 | 0.79 |

A spare costs no more disk at the peak, but the space stays in use between rounds. A shared `flock`
protects a file that any process still maps; an old `Version` that is kept merely prevents the reuse.

Threads failed before, and work now, for two reasons: the record loops are in C, and a thread owns a
connection and its whole loop, so nothing is handed over. A server always maps to the same thread, so
the number of connections is unchanged. They cost up to a third more CPU time.

Everything together, with the servers' changes of the same period: commit f25efbc against eb31ef1,
alternately three times, idle, `interfaces.py dominant` (1.04 GB). Seconds:

| | `Client` submit | `Client` fetch | Adapter submit | Adapter next round | `fetch` | `submit` | `export` |
|---|---|---|---|---|---|---|---|
| Before | 2.84 (1.74-6.34) | 1.19 (1.13-4.13) | 1.81 | 1.25 | 2.75 | 5.89 | 2.85 |
| After | 1.21 (1.05-1.38) | 0.45 (0.42-0.52) | 1.10 | 0.48 | 1.96 | 4.10 | 2.69 |

`fetch` and `export` now also sync their output. **The submission still misses 1 GB/s with 4 workers.**

## Writes of 256 KiB

Once the cache no longer overwrote a spare file ([why](peer-comparison.md#32-sites-on-one-disk)), a fetch on
family 26 fell to 0.27 GB/s, with 14 CPU seconds in the kernel. Linux 6.18 backs a write of 2 MiB with one huge
page, and the guest returns exactly those to its host. A smaller write takes the smaller free blocks first.
Seconds per GB into a new file from four threads, otherwise idle:

| Write size | 2 MiB | 1 MiB | **256 KiB** | 64 KiB | 2 MiB after `POSIX_FADV_WILLNEED` | 2 MiB after reading the hole |
|---|---|---|---|---|---|---|
| Pages returned to the host | 3.5-4.0 | 0.27-0.98 | 0.19-0.25 | 0.34-0.43 | 0.59 | 1.3-1.4 |
| Pages still backed | 0.19-0.58 | 0.17-0.25 | 0.20-0.21 | 0.47-0.48 | 0.64-0.77 | 0.39-0.68 |

The first guess was the file's write lock, which serializes the faults; reading the hole first avoids it, and gains
less. `interfaces.py dominant`, alternated twice, in seconds:

| | Fetch | First submit | Second submit | Adapter submit | Adapter next round |
|---|---|---|---|---|---|
| 2 MiB | 3.5-4.1 | 7.3-7.6 | 1.3-1.4 | 0.8-1.1 | 1.1-1.8 |
| **256 KiB** | 0.38-0.65 | 4.0-4.3 | 1.9-2.2 | 1.0-1.1 | 0.62-0.69 |

The second submit is slower at nearly the same client CPU time. It now starts 3.5 s sooner after a commit, which may be
the cause; that was not tested. The gain lasts only while the machine has small free blocks, here about 30 GB.

## Two runs of every interface

Before the last changes, `dominant` took 0.45 s (0.42-0.52) to fetch and 1.21 s (1.05-1.38) to submit on an idle
machine of family 25. About a third of the submission was the servers' fold and backup. `blockfed fetch` took 1.96 s,
and `version export` 2.69 s. At 33c3bb0 these four are 7-18% slower, and the start of a command, which moves no data, is slower too (1.1 s against
0.9 s). The runs were on different virtual machines and were not alternated.

Alternated three times on one such machine, 2 MiB writes (6c21c7b) fetched in 0.46 s (0.37-0.57) and submitted in 1.13 s
(1.03-1.40); 256 KiB took 0.52 s (0.45-0.77) and 1.28 s (1.06-1.43). So where free pages stay backed, the small writes may cost
a tenth. They stay, because elsewhere they gain a factor of eight.

The first three large transfers on a new machine took 2.7-6.2 s with either size. They were not profiled.

## With lossless compression

CPU seconds per GB of float32 for one chunk in the cache, on family 26, loaded:

| Instructions | Encode | Norm of a payload | Decode and add | BLAKE3 | XXH3 |
|---|---|---|---|---|---|
| AVX-512 | 0.33 | 0.12 | 0.17 | 0.17 | 0.02 |
| AVX2, which family 25 is limited to | 0.44 | 0.22 | 0.29 | | |

**The guess that the codec dominates a site was wrong.** With 32 sites on tmpfs, it had 2% of their samples. The kernel had
75%, and 30% was one step: reading the finished cache file into new small pages. That step also followed the download, with the
link idle. Each chunk now goes into its tensors on arrival, which was not timed alone.

A first write costs 0.8 s per GB on small pages and 0.16 s on huge ones, or 2.2 s if the hypervisor has taken those back. Only
tensors of 1 MiB ask for huge pages, so that blocks that are not fetched stay out of memory. The table has three rounds each of
`benchmarks/peers`, in this order, on family 25 with an oversubscribed host (`alternatives/site_memory_variants.patch`):

| Sites' files | Tensors | Site CPU s/GB | Seconds per round |
|---|---|---|---|
| tmpfs | Small pages | 10.4, 5.3, 4.9 | 11.8, 8.6, 8.6 |
| tmpfs | **Huge pages** | 3.9, 3.9, 4.1 | 8.3, 8.4, 8.7 |
| Disk | Huge pages of the last released version, after `MADV_FREE` | 3.2, 3.0, 3.2 | 8.9, 8.7, 8.8 |
| Disk | **Huge pages** | 3.4, 3.6, 3.5 | 8.7, 9.1, 8.9 |

The reuse saves a tenth of the CPU time and no round time, and keeps a second copy of the model resident. It lost.

The phases of one site, in seconds per GB: 0.31 GB, 12 workers, idle family 25, medians of three rounds.

| Busy thread | Variant | Encode | Send | Sync, fold and backup | Fetch |
|---|---|---|---|---|---|
| No | 2 encoding threads, run first and last | 0.51, 0.53 | 0.46, 0.48 | 0.53, 0.44 | 1.37, 0.93 |
| No | **4 encoding threads** | 0.35 | 0.43 | 0.38 | 0.86 |
| No | Also writes of almost 2 MiB, without `fallocate` | 0.36 | 0.41 | 0.37 | 0.75 |
| No | Also 8 threads for encoding and for transfers | 0.39 | 0.43 | 0.36 | 0.85 |
| Yes | **4 encoding threads** | 1.21 | 0.78 | 0.51 | 2.86 |
| Yes | Also the large writes | 0.99 | 0.76 | 0.47 | 2.54 |
| Yes | Also a switch interval of 10 µs | 0.87 | 0.80 | 0.54 | 2.50 |
| Yes | Also no timer slack | 0.86 | 0.84 | 0.52 | 2.29 |
| Yes | Also 8 threads | 0.89 | 0.83 | 0.55 | 2.59 |

1.5 GB/s allows 0.67 s in all. Hiding the encoding behind the upload would leave 0.81 s, so the fold would have to overlap it too.
More threads gain nothing, probably because the interpreter has 17% of a submission's samples. Beside a busy thread, all the
tuning together gains a tenth, and was not adopted. That case needs a whole chunk's path in one native call, or in another process.

## One native call for each pass

Beside a busy thread, each release of the GIL costs about 0.25 ms, and **these costs add up over all threads**, because the busy
thread takes the GIL every time. Encoding a chunk released it 14 times: a read, three checksums, the subtraction, the codec, the
norm, `fallocate` and six writes. 1 GB/s allows 8 releases for each chunk, the sending included.

`client/_chunk_io.c` leaves three. It reads, checksums, subtracts and checks for finite values in tiles of 128 KiB, and writes with
the checksum in tiles of 256 KiB. It calls the XXH3 that the `xxhash` package exports, so no hash is written twice. On a short path,
a transfer thread also waits up to 5 ms for its socket inside the record loop, where a return to the event loop cost four releases.

Seconds per GB, with 0.52 GB, 3 replicas and 8 workers on an otherwise idle machine of family 25. Each cell is the median of three
rounds in one process, and the rows ran once, in this order:

| | Encode | Send | Sync, fold, backup | Submit | Fetch | Busy: encode | Send | Submit | Fetch |
|---|---|---|---|---|---|---|---|---|---|
| NumPy fallback | 0.48 | 0.35 | 0.39 | 1.25 | 1.01 | 2.03 | 0.86 | 3.37 | 2.99 |
| Native passes | 0.40 | 0.37 | 0.42 | 1.20 | 0.76 | 0.81 | 0.75 | 2.08 | 2.05 |
| Also the wait in the record loop | 0.37 | 0.33 | 0.42 | 1.13 | 0.74 | 0.71 | 0.54 | 1.72 | 1.90 |
| That, with 8 threads of each kind | 0.32 | 0.44 | 0.40 | 1.12 | 0.86 | 0.53 | 0.53 | 1.54 | 1.81 |
| 4 threads, switch interval of 10 µs | 0.35 | 0.34 | 0.40 | 1.09 | 0.75 | 0.54 | 0.49 | 1.52 | 1.87 |
| 8 threads, switch interval of 10 µs | 0.30 | 0.42 | 0.39 | 1.16 | 0.87 | 0.54 | 0.63 | 1.66 | 2.05 |
| 8 threads, batches of 12 MiB, not 4 | 0.23 | 0.37 | 0.38 | 0.98 | 0.59 | 0.42 | 0.44 | 1.30 | 1.68 |

Encoding uses the last row's values. Transfers keep four threads, since eight sent no faster. The fallback makes two more passes than
the code before it, so the first row overstates the gain. The busy fetches still checked the old cache file at the default switch
interval, with one system call for each chunk; that was found afterwards.

The time after the last byte, 0.38 s per GB, is more than half of the 0.67 s that 1.5 GB/s allows.

With 1.04 GB, the code before these changes and the next section's submitted 1.14 GB/s (0.96-1.18) and fetched 1.67 (1.47-1.77) in three rounds.
Commit 1e132ce reached 1.23 (1.09-1.43) and 1.93 (1.71-2.12) in six, on another machine of that type. The earlier 0.86 GB/s was of a smaller model.

## The cache in place

With 32 sites on one disk, a site needed 1-3 s from its last chunk until it could train, against 0.2 s on tmpfs.
**The guess that it waited for the sync of `highest-version.json` was wrong.** `alternatives/site_early_version_sync.patch` syncs that
during the download, and the wait stayed at 1.0-1.6 s. The likely cause was the last `close` of the deleted previous version, on the
caller's thread, which waits for its write-back: two versions of each site exceeded the kernel's threshold of dirty pages.

Now that `close` runs on its own thread, and a file that no process has locked is renamed and overwritten. Unlike the spare file that
[lost earlier](peer-comparison.md#32-sites-on-one-disk), this keeps one file for each site. The wait fell to 0.01-0.06 s, with or
without the early sync. The two changes were not timed separately. An interrupted update leaves a mixture of two versions, which the
next fetch sorts out by digest. The cost: an update that is based on the overwritten version downloads its base again, as it always
did after a complete fetch.

## State that threads share

| Race | Effect | Fix |
|---|---|---|
| A cancelled stream ran on after its transfer had returned | It could write into tensors that the caller already trained, or count twice in the progress | A cancellation waits for the thread's task. A caller's timeout abandons it after 1 s. |
| Two threads compared the limiter's generation, and then both lowered the limit | One connection too few | The comparison is under the lock. |
| A reloaded certificate was visible before its TLS context | A second thread took a renewal's `forbidden` as permanent | The context is set first, under a lock. |
| A call passed the check for a closed client, and then the loop stopped | It never returned, or raised `RuntimeError` | Both happen under one lock. |
| The path's minima were read and written without a lock | A lost sample | A lock |

These were found by reading. The work queue needs no lock: each item leaves it by one atomic `deque` operation.

## What did not help

`alternatives/site_frame_handover.patch` has the first row, and `site_file_variants.patch` the next three.

| Option | Result |
|---|---|
| Only the connections on threads, and all frames on one loop, which needs no lock | Send 0.65-0.68 (1.1) against 0.55-0.63 (0.6), loaded |
| Reading the outbox on a thread | Send 0.87 (1.26) against 0.75 (0.76), idle |
| Syncing during the encoding | Submit 1.45 against 1.44, idle |
| No sync at all, as a bound | Submit 1.49 against 1.44, idle: durability costs one site nothing |
| A mapping of the base, or a Python lock around the write | Encode 0.16 against 0.14 |

Not built: **overlapping the encoding with the upload.** The declaration needs the update's ID, which would take a first pass
over the base and the trained tensors, from a GPU too. That is about a third of the encoding's CPU time, to hide 0.15 s per GB.

## A crash during the sync

A test that kills a site mid-upload failed once on a busy disk. The upload starts before the sync ends,
and the record was written only after it, so a site killed in between could resume nothing; that is the
likely cause. The record is now written first, as a draft, and the next client completes the sync. A
draft that a power loss has corrupted fails its checksums, and no caller was ever told that it was stored.

## A busy training thread

With a thread of pure Python running, a 52 MB submit moved 0.027-0.036 GB/s and a fetch 0.041-0.060.
Shortening the switch interval to 0.1 ms during transfers gives 0.05-0.15 and 0.10-0.16. The slower
variant also synced before its upload. A background resend runs the same upload code.

## Every interface in release 0.1.0

The tables below are of release 0.1.0, which neither copied a fetched version into memory nor compressed anything.

`python benchmarks/interfaces.py` times every interface on loopback, with 3 replicas and 4 workers. The tables
give seconds at commit 33c3bb0, on an idle virtual machine with 32 vCPUs of an AMD EPYC (family 25). Each cell is the
median and the range over three runs. Each run had three fetches and two submissions by `Client`.

| Interface | `dominant`: 990 MiB, one large block | Peak MiB | `one-tensor`: 572 MiB | Peak MiB | `bfloat16`: 351 MiB, sent as float32 | Peak MiB |
|---|---|---|---|---|---|---|
| `Client`, fetch | 0.50 (0.45-3.36) | 99 | 0.34 (0.33-0.41) | 43 | 0.59 (0.51-1.46) | 458 |
| `Client`, submit | 1.29 (1.12-6.19) | 1,089 | 0.82 (0.78-1.08) | 614 | 1.04 (0.89-1.17) | 458 |
| Adapter, submit | 1.06 (1.05-1.23) | 1,097 | 0.74 (0.72-0.78) | 608 | 0.97 (0.84-1.00) | 438 |
| Adapter, next round | 0.61 (0.54-0.93) | 1,101 | 0.40 (0.38-0.43) | 611 | 0.61 (0.57-0.66) | 442 |
| `blockfed fetch` | 2.32 (2.21-2.39) | 1,085 | 2.00 (1.90-2.04) | 665 | 2.85 (2.62-2.87) | 464 |
| `blockfed submit`, until the commit | 4.22 (4.11-4.30) | 1,110 | 3.27 (3.15-3.32) | 689 | 4.38 (4.20-5.10) | 833, with the trained file |
| `blockfed version export` | 3.13 (3.06-3.69) | 1,094 | 2.42 (2.29-2.67) | 671 | 3.28 (3.06-3.47) | 470 |
| `blockfed init` | 1.96 (1.74-2.11) | 1,126 | 1.69 (1.68-1.81) | 709 | 2.55 (2.50-3.70) | 495 |
| `init` and cluster start | 7.04 (6.59-7.59) | | 5.16 (4.98-5.81) | | 5.31 (5.05-5.62) | |

The slowest `dominant` times are the first three transfers of the first run on a new machine: 3.4, 6.2 and 2.7 s.
No later one by `Client` exceeded 1.5 s.

Memory is resident memory, for `Client` and the adapter beyond the user's own model. On disk a site
needs space for two versions and one update. A command needs 1.1 s to start.

Models of tiny tensors, for which no peak exceeds 205 MiB:

| Interface | `small`: 1 MiB | `300-blocks` | `3000-blocks` | `3000-tensors` | `30000-tensors` |
|---|---|---|---|---|---|
| `Client`, fetch | 0.02 (0.01-0.05) | 0.06 (0.04-0.11) | 0.36 (0.29-0.58) | 0.03 (0.02-0.08) | 0.13 (0.12-0.46) |
| `Client`, submit | 0.06 (0.04-0.10) | 0.12 (0.09-0.14) | 0.95 (0.78-1.09) | 0.07 (0.05-0.09) | 0.22 (0.17-0.27) |
| Adapter, submit | 0.05 (0.05-0.06) | 0.12 (0.12-0.13) | 0.76 (0.68-0.85) | 0.13 (0.12-0.15) | 1.01 (0.94-1.33) |
| Adapter, next round | 0.02 (0.02-0.02) | 0.08 (0.07-0.11) | 0.86 (0.84-0.87) | 0.15 (0.14-0.19) | 2.00 (1.95-2.05) |
| `blockfed fetch` | 1.07 (1.06-1.09) | 1.15 (1.09-1.66) | 1.50 (1.47-1.53) | 1.16 (1.11-1.17) | 1.74 (1.69-1.74) |
| `blockfed submit`, until the commit | 1.16 (1.08-1.18) | 1.85 (1.68-2.01) | 6.12 (5.98-6.39) | 1.27 (1.16-1.46) | 2.46 (2.40-2.99) |
| `blockfed version export` | 1.12 (1.03-1.32) | 1.17 (1.15-1.23) | 1.53 (1.52-1.61) | 1.13 (1.04-1.16) | 1.73 (1.58-1.79) |
| `blockfed init` | 1.17 (1.02-1.25) | 1.41 (1.37-1.62) | 4.95 (4.61-5.47) | 1.25 (1.22-1.26) | 2.24 (2.01-2.29) |
| `init` and cluster start | 2.69 (1.98-2.82) | 3.67 (2.96-3.96) | 13.30 (12.42-13.39) | 2.61 (2.23-3.32) | 3.44 (3.19-3.89) |

## A hospital's installation

| Without PyTorch | Release 0.2.0 | 0.3.0 |
|---|---|---|
| Virtual environment, with pip | 209 MB, 39 packages | 150 MB, 26 packages |
| `import blockfed` | 0.83-0.94 s, 8,200 lines | 0.54-0.85 s, 13,300 lines |
| Starting `blockfed fetch` | 1.00-1.50 s, 23,500 lines | 0.77-1.06 s, 14,100 lines |

`benchmarks/site_footprint.py` counts the nonblank lines of the blockfed modules that are loaded, and the CPU time of
five alternating runs, here on an overloaded AMD EPYC machine.

## Rates at commit 1e132ce

One site submits 1.23 GB/s of float32 and fetches 1.93 GB/s, or 0.94 and 0.97 GB/s beside a busy Python thread. **The target of 1.5 GB/s for submitting is missed.**
These are medians of six rounds of `python benchmarks/interfaces.py dominant --client-only --workers 8` at commit 1e132ce, on 32 vCPUs of an AMD EPYC.

## The features of 0.4.0

One site, one replica, ternary in both directions, before the change below. The figures are the caller's CPU seconds in one run,
on a heavily loaded machine. Small is 3 blocks of 1,406 parameters and 1,003 rows; large is 211 blocks of 90,902 and 1,000,003 rows.

| Call | Small | Large |
|---|---|---|
| Operator's commands for statistics, agreement, quarantine, hyperparameters, results by site and the finish | 0.6-1.0 | 0.7-1.1 |
| `fetch --with-private` | 0.8 | 1.4 |
| `Client.fetch_retained_version` | 0.03 | 0.3 |
| Three rounds of `join_federation`, with training and evaluations | 0.6 | 5.1 |
| `join_continuously` until `max_rounds`, with 7 and 16 steps | 0.6 | 10.7 |
| `report_statistics`, one numeric feature | 0.03 | 1.4-1.6 |
| `site report-statistics`, two columns | 0.9 | 5.2 |

The clearest gap was the numeric feature, which cost two to three times as much as strings: each value went through a Python test for NaN.
Plain numbers now skip it. In alternating runs, a summary took 0.37/0.45/0.27 s instead of 1.62/1.77/1.58 s.
Regions, a frozen base, `cluster run`, the trackers and many sites were not timed here.
