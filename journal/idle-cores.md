# Idle cores, and what limits a round

## Problem

On 32 idle vCPUs of an EPYC of family 25, `tuvara --scale 0.2` uses 26 cores on average, and with int4 only 21.
[busy_cores.py](alternatives/busy_cores.py) gives the busy cores in 16 equal intervals of the last round. **Each row is one verified run,** and equal runs differ by about 5%.

## Staging memory and priorities

At 94a20d2a. Seconds of rounds 2 and 3, or for lossless of round 2:

| | p99 | Upload | Download | Busy cores |
|---|---|---|---|---|
| int4, with staging for 140 updates, the default | 8.1, 7.4 | 4.1, 3.7 | 3.3, 3.0 | 18 21 23 21 17 21 18 17 5 12 32 31 31 30 30 13 |
| [Workers and sites at nice 10](alternatives/process_priorities.patch), so that the leader never waits for a core | 7.4, 7.8 | 3.8, 3.8 | 2.9, 3.2 | 18 22 23 22 19 17 22 12 5 13 31 30 30 30 29 17 |
| Staging for all 400 | 7.1, 7.5 | 3.4, 3.7 | 3.0, 3.1 | 16 32 31 28 9 10 8 10 5 13 32 31 30 30 29 11 |
| Both, with `SCHED_BATCH` | 8.0, 8.1 | 3.5, 3.9 | 3.7, 3.3 | 15 32 31 30 13 11 8 10 5 15 31 29 30 29 30 19 |
| Both, with 16 workers and 32 site processes, not 24 and 24 | 8.1, 8.3 | 3.8, 3.9 | 3.4, 3.5 | 16 28 27 21 13 8 7 8 4 21 32 32 32 31 31 18 |
| Lossless | 19.0 | 9.2 | 9.0 | 25 28 29 30 27 28 27 11 20 32 31 32 31 32 29 13 |
| Nice 10 and `SCHED_BATCH` | 19.6 | 9.6 | 9.3 | 23 27 29 30 31 30 29 14 19 32 31 31 32 31 31 14 |
| 32 site processes, and 2 GiB of staging for each worker | 19.7 | 9.3 | 9.6 | 26 30 31 31 31 31 23 7 25 32 32 32 32 32 30 14 |

The third row shows the limit of an int4 upload. Its bytes arrive within 1.9 s, all at about the same time. Then four batches of 100 follow one another, for 0.45 s each.
In a profile with 24 workers, the leader was busy for 60-88% of each batch. A third of that served the sites' calls, a tenth parsed 9,600 summaries, and a sixth validated and recorded the updates.

## Pipelined admission, and a checksum in the cache

- With [pipelined admission](alternatives/pipelined_admission.patch), only 50 or 100 sites upload at once, and each completion admits the next one. It needs staging for the complete uploads too, here 1 GiB for each worker.
- Its second switch defers the replies to accepted sites until the last batch, so that their next calls fall in the commit.
- The decoder can [take the result's XXH3](alternatives/fused_step_checksum.patch) from each tile in the L1 cache, and also write the result past the caches.

At b1a33e6c, in seconds as above:

| | p99 | Upload | Download | Server CPU | Site CPU |
|---|---|---|---|---|---|
| int4 | 7.4, 7.4 | 3.6, 3.7 | 3.2, 3.1 | 78, 73 | 82, 83 |
| **100 at once** | **6.4, 6.4** | 3.1, 2.9 | 2.7, 2.8 | 64, 64 | 77, 77 |
| That with the fused checksum | 7.1, 6.6 | 3.4, 3.1 | 3.1, 2.8 | 73, 67 | 82, 78 |
| Also streamed stores and deferred replies | 6.7, 6.7 | 3.0, 3.1 | 3.0, 3.1 | 66, 67 | 83, 82 |
| 50 at once, fused and streamed | 6.5, 6.5 | 2.9, 2.8 | 3.0, 3.0 | 67, 65 | 83, 80 |
| Only deferred replies and the fused checksum | 7.5, 7.6 | 3.8, 4.0 | 3.3, 2.9 | 74, 73 | 83, 81 |
| Lossless | 18.4 | 8.7 | 9.1 | 243 | 246 |
| Fused | 18.3 | 8.5 | 9.2 | 233 | 254 |
| Fused and streamed | 18.5 | 9.1 | 8.7 | 234 | 253 |
| Also 60 at once | 18.2 | 9.2 | 8.3 | 230 | 245 |

**Only pipelined admission gains: 0.7 s of an int4 upload, and about 11% of its round.** My guess that the second pass over a result comes from memory was wrong, or it costs too little to measure.

It is still a patch, because it is unsafe as measured: 100 slow or stalled sites would keep all others waiting, perhaps beyond the deadline. What a product needs:

- An upload counts towards the limit only for about 0.5 s, a batch's duration, and the limit ends near the deadline.
- The deterministic simulation runs it with a low limit.
- The simulator's default staging holds 140 updates in any encoding, which for int4 is far below a real worker's default.

## What limits each target

[pass_costs.py](alternatives/pass_costs.py) on that machine, in CPU s per GB of cold payload: alone, and the median with 32 processes at once.

| AES-GCM | BLAKE3 | Lossless fold | Lossless step | int4 fold | int4 step | XXH3 | Copy |
|---|---|---|---|---|---|---|---|
| 0.24, 0.58 | 0.27, 0.63 | 0.22, 0.45 | 0.20, 0.62 | 0.18, 0.71 | 0.46, 2.33 | 0.05, 0.21 | 0.05, 0.23 |

So with all vCPUs busy, arithmetic costs about twice as much, and a pass over memory four to five times. The following sums use the second figures.

- **Lossless, 2x.** A round of 10.3 s has at most 330 CPU s. The wire floor takes 214, and BLAKE3, the fold and the step 102 for their 60 GB. That leaves 14 for checksums, the commit and every decision.
- **Server CPU, 0.6.** That allows 160 s. The floor's half and the fold take 134, and the replicas and etcd at least 11.
- **int4, 3x.** A round of 3.8 s would have 3.1 s outside the commit. The leader's four batches take 1.8 s. The download's floor, steps and BLAKE3 take 57 CPU s, or 1.8 s more.
- **A first round** also has 9,600 handshakes, as does every real round. In one loaded process, a connection cost both ends 6 ms, of which OpenSSL's handshake had 40%.

## The safe admission window: built, not timed

[admission_window.patch](alternatives/admission_window.patch) is pipelined admission with these limits:

- Each group has 100 slots. An upload holds one for 0.5 s at most, and none if its known link rate needs longer.
- A window that stays full for 3 s admits everyone. Otherwise 10,000 stalled sites would start at 200 a second.
- Nothing is delayed within 10 s of the deadline. A wait for a slot causes no compaction and no eviction.

Its 7 tests pass, as do 200 new deterministic schedules with one slot, from seed 910000: 120 plain, 30 masked, 30 with regions and 20 combined.
**It stays a patch, because it has had neither a timing nor a fault run.** It also raises the simulator's default staging, so time both trees with the same `--staging-memory`.
A distant leader may lose by it: a slot's 0.5 s include one round trip.

## Ideas tried for each missed target

| Target | Limit | Trials |
|---|---|---|
| Lossless p99, and server CPU | TLS and passes over memory, as above | [Own record layer](tls-records.md): round 6%, servers 14%. Fused checksum: within the noise. [Native runs](flat-requests.md): 1% of CPU. |
| int4 p99 | Four serial batches, then the download's arithmetic | Pipelined admission: 11%. Deferred replies, and priorities: none. |
| Flower | Not profiled. At 36d7c811 the median site has fetched at 1.7 s, trained at 1.9, sends from 2.8 to 4.2, is accepted at 5.1 and ends at 6.2. | None on these phases. The 0.9 s before the first chunk and the 0.9 s after the last come next. |
| 64 server cores, and the commit's part that overlaps no transfer | Not examined here; see [the commit's cost](commit-cost.md) | None here |
