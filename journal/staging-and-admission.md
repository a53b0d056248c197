# Staging and admission

## Problem

No machine can buffer a round, yet an update must count in all of its blocks or in none, so it has to be
whole on every worker before any of it is folded.

## Keeping staged chunks stable

| Option | Verdict |
|---|---|
| Key by update ID, let a chunk be overwritten, and pin it in `prepare` | Needs pin and unpin messages, and both can be delayed or lost. |
| **Key by a unique upload ID, and write each chunk once** | `prepare` is a pure read. A checksum mismatch gets a new ID. |

The site's checksum is a sum of per-chunk hashes, so each worker returns one number for each upload. A
digest over the list of hashes would send the coordinator 420,000 values in a `tuvara` round.

Payloads are ordinary reference-counted buffers in a heap that is not trimmed. A pool was rejected unbuilt:
a buffer that is reused while a cancelled fold or a socket write still reads it gives a wrong sum silently.

## Who is admitted

Memory alone admits about 17 updates of 1.1 GB on 16 workers with the default budget. That suits a burst on fast
links. At 300 Mbit/s each takes 30 s, so 400 would need 700 s. Slow uploads therefore draw on the disk
budget. A site reports the rate of its last upload, but its first has none.

**Wrong guess:** move any upload that is older than 10 s to the disk account. In the first full-size run the
machine was overloaded, so uploads were slow because of the workers. Each move admitted another upload,
which made all of them slower. The spill files filled a disk with about 70 GB free within three minutes, and
the round never finished. The default disk budget of 8 GiB for each of 16 workers did not stop it.

Two changes followed. An upload moves only while the workers ingest less than 100 MB/s each, which removes the
feedback, and the default disk budget is a share of the free space. With them, and 2 GiB of memory for each worker,
the same round committed with all 400 sites in 228 s on an otherwise idle machine. That commit, 2d6acbd, is
tagged `baseline`.

Using the worker's CPU share as the signal was rejected: on a machine that it shares, a starved
worker looks idle.

## Staging memory and throughput

With an earlier transport, staging memory for 8 mean updates gave 54 MB/s per core, for 17 gave 81, and for 35 gave 87.
