# Testing and measuring regions

The targets for `tuvara-global` are about bytes on links, each region's p99, and a region's loss. None could be observed:
the deterministic simulation had one latency for all links, and the simulator counted only its sites' payloads.

## Emulating the links

| Option | For | Against | Result |
|---|---|---|---|
| Network namespaces and a packet router | Real TCP | Needs root, so it cannot be what `blockfed simulate` does by default | Not built |
| Counters in each process's transport | Also works on separate machines | Omits etcd and TLS, adds no delay, and the system would report on itself | Not built |
| Everything through the [partition relay](partitions.md) | One mechanism | Python would copy 600 GB in a round, on the cores under test | Used by the fault runs |
| The relay, which a site bypasses inside its own region | Counts every byte that crosses, and copies little else | It terminates TCP, so there is no slow start and no window limit. It also copies the backups inside a region. | **Chosen** |

A simulated site reaches another region's server on a port that is reserved for its own region, so one process can hold sites of all three.
The site is not told its region: it has to find the nearest one from the delays.

Before there were groups, 60 sites with M = 12 MB sent 25.6 and 27.4 M across regions in two rounds, with lossless compression.

The relay took three attempts. The runs have 6 workers and M = 4.8 MB, except the first, on a loaded machine.

| Relay | Result |
|---|---|
| One process, with two threads for each connection | 400 sites worked. 4,000 exceeded 20,000 open files, because each site probes the workers of every region. |
| A process for each 500 sites | 4,000 sites took 28,000 threads, and exhausted the machine's process IDs. |
| An event loop and a thread for each link | The threads saturated the interpreter lock, and delayed etcd beside them. With 1,000 sites the leader lost its quorum, and rounds took 55-59 s. |
| **One event loop; a process for the servers, and one for each 200 sites** | The same rounds took 11-16 s, without a timeout. |

The last row has three changes, which were not measured separately.

## Bytes across regions

| Sites | M, MB | Across regions, MB | In M |
|---|---|---|---|
| 100 | 144 | 435-437 | 3.03 |
| 100 | 24 | 74 | 3.1 |
| 400 | 12 | 49 | 4.1 |
| 1,000 | 4.8 | 38, 49, 32 | 6.6-10.3 |
| 4,000 | 4.8 | 209, 173 | 36-43 |

The guess that the bytes do not depend on the site count was wrong for small models. Sums and steps take about 3 M. The rest is 17-49 kB for each site,
which polls the one leader, receives its manifest, and ranks the regions again with new TLS handshakes. The split was not measured.
At full size, the 4,000 sites' share would be 0.08 M, and their larger manifests an estimated 0.2-0.5 M.

## Turnaround, roots and subgroups

`python -m benchmarks.regions turnaround roots groups --sites 100 --scale 0.06 --workers 8 --site-processes 4` ran once, on 32 cores
whose load rose from 3 to 26. Each cell has two rounds.

| Variant | p99, s | Against one region | Commit, s | Server CPU, s |
|---|---|---|---|---|
| One region, without the relay | 5.2, 5.5 | | 0.7, 1.0 | 23, 23 |
| 10 Gbit/s | 8.1, 8.6 | 1.55x in each region | 1.9, 2.0 | 33, 33 |
| 1 Gbit/s | 7.2, 8.3 | 1.42-1.44x | 1.9, 1.9 | 27, 32 |
| 1 Gbit/s, one root region | 8.6, 9.1 | 1.65x | 2.5, 2.5 | 32, 35 |
| One region, three groups | 7.3, 6.3 | 1.27x | 1.1, 1.1 | 32, 26 |

- The target of 1.25x is **missed** at this size. Round trips do not shrink with the model, and the order of the two rates is noise.
- A root for each chunk commits 0.6 s sooner than one root region, with the same bytes.
- Three groups do not help 8 workers. The 128 worker cores for which they were proposed were not measured.

## What the checks found

- 500 deterministic schedules had 800 faults of regions, 2,140 updates through a fallback, and 4,070 crossing sums with a restricted site. None broke a promise.
  In two, a restricted site started before its region had ever had a worker, and raised the error for a misspelled region. Such a site now starts after its region.
- Three seeded bugs are detected there: a group's sum added twice, a small restricted sum that crosses, and an ignored policy. On real processes, the checker reports the first as P3.
- Three fault runs on real processes, each with all eight faults of regions, broke no promise. One region was cut off just as another's replica restarted, and
  that replica waited 30 s for the absent peer before it started etcd.
- **Real processes missed the 15 s that the deterministic simulation met.** Without the leader's region, the other sites waited 20 and 23 s longer; without a follower's, 6 s.
  The remaining majority is 250 ms apart, and a term began with sequential etcd requests. [After the fix](regions.md), they waited 7.0-8.9 s longer in four runs.
- The rehearsal for separate machines gave all workers one node directory. A lost region then looked as if its workers had moved, and left the status without an alert.

## The question for separate machines

One machine answers how many bytes cross, and whether each promise holds. It leaves two questions:

1. Do the sums and steps of a 2.4 GB model fill paths of 80 to 250 ms? That depends on TCP's windows and on the number of streams, and the relay has neither.
2. What does a region's power loss cost, and is every acknowledged version intact after it? A stopped local process keeps its page cache, and leaves its cores to the others.

The smallest cluster has three replicas, and two worker machines in the smallest region, so that it has a backup. In proportion to the sites, that is
7, 4 and 2 worker machines of 2 cores. As many site machines of 3 cores saturate them: 29 machines and 71 cores.

### A region's power loss

Commit 7a957828 ran once on those machines, with BBR and 400 sites. The scale was 0.4, or M = 960 MB, to fit the disks that can lose power.
All servers of `us`, which had the leader, lost power halfway through the second upload.

| Round | Counted | GB up | p99 in `us`, `eu`, `asia`, s | Upload, s | Commit | Download | Resent by `us`, `eu`, `asia` |
|---|---|---|---|---|---|---|---|
| No fault, with new connections | 400 | 122.3 | 127.6, 131.9, 144.3 | 78.1 | 8.3 | 58.0 | |
| The loss | 254; the other 146 in the next | 162.9 | 199.4, 161.9, 166.2 | 99.4 | | 101.8 | 40.6 GB, 0, 0 |
| Two regions | 400 | | 182.5 in all | | 13.4 | | |

The other regions waited 30 and 22 s longer, which **misses** the 15 s. Six of 13 workers then serve all 400 sites, so a round takes longer
even after the loss has been detected. One machine hides this. Serving a region's own sites first was not tried.

Then every server lost power and restarted. Versions 1 to 3 had their digests, and were exported whole.

### Against one region

Without `--region`, delays or rate limits, the same machines had a p99 of 92.2 s in one first round at commit 399795de: 47.9 s of upload, 2.0 of commit and 42.8 of download.
The regions thus took 1.38, 1.43 and 1.57 times as long, which **misses** 1.25. Server CPU time rose from 485 to 540 s. The links are shaped on the machines' own cores, at
a cost that was not separated. The upload grew most; the untested guess is each admission's and batch's round trips to the leader and etcd.

### Full size failed, so the first question is open

At commit 399795de, the kernel killed both workers of `asia` at the first cutoff, at 7.9 of 8.2 GB, and all four of `eu` in the second round. Those of `us` peaked at 5.3-5.8 GB.
The cluster was sized wrongly: with 4,500 MiB of staging for each worker, as if the 7 M beside it were divided among all 13. Each region needs its own 7 M,
which is 8.4 GB for each of two workers. A new run needs at least 6 such machines in each region, or less staging.

Both rounds still committed, with 340 and 280 updates and no wrong value. All 60 sites of `asia` counted in the second. The checker reported P7 for exactly
the 120 updates of `eu`, which were waiting for a third round when the run ended.
