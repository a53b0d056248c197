# Frame encodings and steps

## The problem

Release 0.2.0 compressed uploads but not downloads, which are half of a round's bytes. Steps existed only for int8,
only for sites and only from the previous revision, and replicas received both the step and the chunk. A worker
inferred an upload's encoding from its size, which cannot work once a site may choose among several lossy encodings.

## Where a frame names its encoding

| Option | Decision |
|---|---|
| A first byte in the payload | No: it misaligns the values, and changes the stored files and their checksums. |
| A list in the declaration | No: a model may have more chunks than a message may have values. |
| A longer header | No: every stream would negotiate its format. |
| **Four unused bits of the size** | A frame of protocol 1 is the code 0, so one parser reads both. |

The upload plan carries the feature level, so a site knows it for exactly the workers that the plan names, even when it
resumes an update without fetching. The coordinator checks the declared encoding, and workers follow the signed grant and
the finalize command. A setting that changes at run time therefore has to reach only the coordinator and the sites.

## The manifest

A 0.2.0 site decodes `step` as int8. With a lossless step there, it would download the step, fail, and download the chunk.
So chains are a new field. Reading them from earlier manifests would keep each manifest smaller, but would cost a late site
one call to the leader for each version.

## Replicas do not store lossless steps

Storing them would add about two thirds to each version on disk and to the bytes that a vote syncs, in existing federations too.
`new - old` is a function of two retained chunks, so a replica recomputes it when a new worker asks. A lossy step cannot
be recomputed, and is stored.

In 0.2.0 a vote required every step of its manifest, so a lost step of a held block could stop all commits. Chains would have
extended that to advancing blocks. Steps are now optional everywhere.

A replica reads the base from its disk, where 0.2.0 read nothing, to receive a third less. On a fast network with a slow
disk, that may lengthen a vote. It was not measured on separate machines.

## Passes over a chunk

GB of float32 per CPU second for 2 MiB chunks, on an AMD EPYC with AVX-512 and a load of 90 on 32 cores, so only large
differences count. Medians and ranges of 7 alternating runs of `python -m benchmarks.steps`:

| Case | Lossless | int8 |
|---|---|---|
| Rebuild and verify, in place | 1.9 (1.7-2.2) | 2.5 (2.2-3.4) |
| The same, into a new array | 2.1 (1.9-2.3) | 2.7 (2.2-3.6) |
| The same, on one chunk that stays in the cache | 2.4 (2.1-3.0) | 3.5 (2.9-4.2) |
| Finalize with the step and both digests | 0.6 (0.5-0.7) | 1.1 (0.9-1.5) |
| The same, with subtraction, encoding and check as separate passes | 0.5 (0.5-0.6) | |

BLAKE3 alone reaches 4.1, and finalizing without a step 1.7. So lossless steps cost the workers about 2.6 CPU seconds for a
model of 2.4 GB. A site hashes only the result, which verifies the step and the base as well. Rebuilding in place is no
faster, and is kept because it needs one buffer instead of two.

Two wrong guesses, from three runs each with lossless steps:

- Decoding and hashing in tiles of 128 KiB, so that the result stays in the L2 cache, gave 2.3-2.9 against 2.5-3.2 for whole
  chunks. Both kernels are limited by arithmetic.
- Mapping the simulator's base files instead of reading them gave 1.9-2.3 against 2.1-2.6.

Checking only the step's digest would reach 6.1-6.8 in the simulator. Every simulated site still rebuilds its chunks, as a
real one does.
