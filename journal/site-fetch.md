# A site's fetch

## Problem

With int4 steps, BLAKE3 of each rebuilt chunk took 27% of the simulated sites' download phase, and reading the bases 12%.
A real client spent most of its download on reading the bases into new pages. Neither cost shrinks with the encoding.

All figures are from an AMD EPYC of family 26, at a load average of 45-90 on 32 vCPUs.

## The step's digest and the result's checksum

A verified base and verified steps determine the result. So the manifest now has the result's XXH3, which only has to
detect accidents, and a site hashes the step, which is 7.5 times smaller with int4.

- **A base counts as verified only if this process fetched it,** and its XXH3 is still the one taken then. After a restart,
  the first fetch checks every result with BLAKE3, as do exports and replicas. Unchanged chunks follow the same rule.
- **A mismatch of the checksum or of a step's digest falls back to the result's BLAKE3.** So a wrong checksum costs only time.
- **The cost:** such a site no longer checks that the manifest's steps lead to the manifest's digest. It trusts the
  servers for that, as it does for the values.
- Workers always report the checksum, and the leader drops it below feature level 4. That needs no field in a command.

Skipping the step's BLAKE3 too would save 17% of the sites' lossless download phase. It was not done: any one
worker or replica could then forge a chunk of a committed version, because XXH3 collisions can be constructed.

## Resident pages

A fetch that waits for a version now reads the previous one into the new version's memory, on one thread, and stops
when the offer arrives. The peak memory is unchanged, because the fetch would end with that copy anyway. Only the
first of repeated waits does so, or polling with a short timeout would read the model again and again.

One `Client`, 0.5 GB, 4 workers. The variants alternated in one process. Seconds from the offer to the version (CPU seconds):

| | int4 | Lossless |
|---|---|---|
| BLAKE3 of the result | 1.41 (2.6), 0.64 (2.0), 0.63 (1.8), 0.33 (0.7) | 1.14 (2.7), 0.90 (2.6), 0.63 (1.7), 0.59 (0.9) |
| XXH3 of the result | 0.62 (1.7), 0.39 (0.9), 0.61 (1.6), 0.38 (0.8) | 0.63 (0.9), 0.86 (1.5), 1.33 (2.2), 0.60 (1.6) |
| **Also preloaded** | 0.30 (0.5), 0.26 (0.4), 0.24 (0.4), 0.37 (0.4) | 0.41 (0.8), 0.34 (0.6), 0.44 (0.6), 0.35 (0.6) |

Page faults vary so much that they hide the checksum's gain here. Preloading took 0.1-0.3 CPU seconds of the wait.

Reusing the pages of a released version was the other option. It had [lost before](site-throughput.md#with-lossless-compression),
and would hold a further copy during training, above the site's memory target.

A client already decodes on its four transfer threads only, so the bound on decoding threads needed no change.

## Simulated sites

They run the same verification, and now map their shared bases, as a real site has its base in memory. CPU seconds of the
sites' download phase: `tuvara --scale 0.067 --sites 120 --workers 8 --encoding int4`, means of three rounds in one run each.

| | BLAKE3 | XXH3 | Kernel | Decoder | All |
|---|---|---|---|---|---|
| Before | 1.88 | 0 | 1.67 | 0.70 | 7.16 |
| Checksum | 0.22 | 0.22 | 1.62 | 0.49 | 4.77 |
| **Also mapped** | 0.23 | 0.23 | 0.51 | 0.90 | 3.69 |

Mappings had [lost twice](worker-cpu.md#not-built), while BLAKE3 hid their gain. The load fell between these runs, so the last
column overstates both gains.

## The first fetch with thousands of blocks

Eight `Client`s in one process, with 3,000 blocks, needed 9.6-11.7 s for their first fetch at 81e6c34, and 11.7-15.2 s at
117352c. **The guess that a digest for each block released the GIL was wrong:** those digests cost 0.02 s for each client.
`cProfile` showed the pinned profile instead, with a fifth of the CPU time. A first fetch decoded the stored schema three times,
and compared it field by field. It now compares the file's bytes first, and checks no schema against itself.
With that and [cheaper frames](streaming.md), the fetch took 6.9-8.8 s beside 7.2-8.5 s for 81e6c34, in three runs.

The short switch interval costs such a process up to half of its CPU time, at both commits. It stays, because a real
site has one client and [a busy training thread](site-throughput.md#a-busy-training-thread).
