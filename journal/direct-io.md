# The replicas' CPU time in a commit

## Problem

After [early votes](early-votes.md), the commit of `tuvara` still took 6.5-7.7 s, with both cores of each replica busy. A
replica reads the whole model, 2.4 GB, as bases or to verify what it reuses. It also receives, decodes and writes about 1 GB.

## Options

CPU seconds for each GB in files of 2 MiB, on six threads, in three alternating runs. The load average was 70 on 32 cores.

| | Through the page cache | Direct |
|---|---|---|
| Write and sync | 1.27, 1.81, 1.52 | 0.47, 0.49, 0.51 |
| Read from the disk | 1.35, 1.12, 1.35 | 0.45, 0.43, 0.36 |

The direct writes here had no rename. The digest costs 0.28. Wall time was 0.65-1.33 s for each GB either way, so a replica
with spare cores gains nothing. We had rejected direct I/O earlier for its slower writes, which this run did not reproduce.

| Option | Verdict |
|---|---|
| **Direct I/O for a vote's reads and writes** | Chosen |
| **12 more threads than cores** | Chosen, not measured alone. Python's default on 2 cores is 6, of which the read-back took 4. |
| Vote once the step is durable, and rebuild the chunk afterwards | Not built. A step is worth nothing without its base, so the vote must still read and hash that. It would save the decoding and a third of the written bytes, an estimated 0.5 of 7 CPU seconds. In exchange a version could commit with a digest that no replica had reproduced. |
| Read back before the commit's vote | Unsafe; see [early-votes.md](early-votes.md#a-wrong-guess) |

## The floor

Bare sockets deliver 280 MB/s to a two-core machine of our cluster. The steps of the blocks that the last sites train are
0.5-0.7 GB, which is 1.7-2.5 s before any disk work. A last update with every block makes that 1.6 GB and 5.7 s. So no design
in which a majority receives every changed block commits within 3 s of every late update on such replicas.
