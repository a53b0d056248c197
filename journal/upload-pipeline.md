# The upload phase of a burst

## Problem

At full size an int4 round took 3.1-4.3 times its limit, and the workers were idle for up to two thirds of the upload ([full-size-rounds.md](full-size-rounds.md)).
All 400 sites were admitted at once, so they finished together, after 11 s. The first of them formed a batch of one, whose float32 backup shared the links with
the other 399 and took 14 s. Four batches of 100 followed in series, each with its own backup, and the commit started 17 s after the last byte.

## The design

[architecture.md](../docs/architecture.md#bursts-of-uploads) describes the result. Stored formats did not change.

| Part | Decision | Why not otherwise |
|---|---|---|
| Large batch | A batch is limited by an upper bound on its real record, and by 1,000 updates. | The limit of 100 was etcd's on operations, but a batch is one value. A bound from the longest possible names would have split 400 sites with a few metrics. |
| Hold | No batch during a burst, for 20 s at most. | Without it, a round's time depends on whether a backup starves. |
| Window | 64 uploads or four for each worker, doubled while that raises the rate by 30%. | See below. |
| Closing batch | No backup and no record; the commit counts it. | `accepted` after a fold alone would void the round at the loss of one worker ([recovery-designs.md](recovery-designs.md)). |
| Late backup | After 10 s, or for an exiting site, the same accumulators are backed up and recorded **beside** the vote. | Cancelling the commit for an ordinary batch would throw away a vote that is slow because the model is large. |
| Early sums | A cache of running sums and summaries. The payloads stay staged. | A compaction would do the same arithmetic, but one refused or silent member would make the others resend everything. |
| Delegated payloads | A delegate sends its payloads if they are smaller than their float32 sum. | A stolen int4 chunk cost eight times its size. |

A closing batch across regions needed one more rule. The record that starts a reduction lists the recorded updates, and an empty list meant that none had started.
A restricted update could then have joined a second attempt, from which another region can subtract the first. The start is now a flag of its own.

Masked rounds get everything but the closing batch. A seal makes its members final, so their sums need the backup first.

## Each part's gain

`UPLOAD_VARIANTS` switches the parts by round in one cluster; see `benchmarks/time_breakdown/startup/upload_variants.py`. Every round below was verified.
Times are seconds from the first declaration. "Then" runs from the last completion to the commit.

### Full size

`tuvara`, int4, cold connections, on 3 replica and 29 worker machines of 2 cores. The first round of a cluster is left out. The limit is 10.2 s in the first table and 7.7 s in the second, whose machines were faster.
The first ran before delegated payloads, with a window of 64.

| Commit 380e3176 | Last byte | Then | Committed | p99 |
|---|---|---|---|---|
| All parts | 9.4, 9.2, 9.6 | 3.4, 3.0, 4.5 | 12.8, 12.2, 14.1 | 22.6, 19.8, 21.8 |
| Without early sums | 9.0, 9.1 | 4.3, 4.4 | 13.3, 13.5 | 21.0, 23.9 |
| Without the window | 11.2, 11.2 | 3.2, 3.0 | 14.4, 14.2 | 23.2, 22.9 |
| Release 0.4.1, a separate run with its first round | 11.7-12.1 | | | 35.5, 29.1, 27.1 |

| Commit bb620ed3 | Last byte | Then | Committed | p99 |
|---|---|---|---|---|
| All parts | 13.1, 9.7, 12.8, 10.5 | 2.7, 2.2, 2.7, 3.6 | 15.7, 11.8, 15.6, 14.1 | 23.7, 19.5, 24.1, 24.5 |
| Without the closing batch | 12.7 | 4.8 | 17.5 | 24.3 |
| No part | 15.9 | 4.9 | 20.8 | 27.6 |
| All parts, in a later run with the window's last fix | 7.9, 7.7, 9.5, 9.0 | 2.7, 2.3, 3.1, 3.5 | 10.7, 10.0, 12.6, 12.4 | 19.0, 17.3, 19.7, 22.2 |
| Release 0.4.1, a separate run with its first round | | | | 36.3, 32.8, 33.7 |

So the window gains 1.8 s of the last byte, early sums about 1 s after it, and the closing batch about 2 s in its one round. **The target is 2.1 times the limit. The first cluster's median round took 2.14, and the second's 2.5.**
At bb620ed3, a repeated trial opened the window in every round (see below). Since its fix, the last tenth of the uploads takes 1.1-2.7 s there, and that of the downloads 3.4-6.9 s.

### The testbed

`benchmarks.testbed`, with `MIN_REQUEST_BYTES = 1`: otherwise its small updates go to delegates, as no full-size update does. Other jobs kept its 8 cores busy, with a load of 50-130 on the machine.
That moves the last byte by seconds, so only "then" ranks the variants.

| int4, limit 10.3 s; median and range | Rounds | Last byte | Then | p99 |
|---|---|---|---|---|
| No part | 3 | 15.9 (10.6-18.0) | 1.6 (1.6-3.2), after a backup among the uploads | 24.2 (18.1-24.2) |
| Large batch and hold | 3 | 9.1 (8.8-13.8) | 2.3 (2.3-2.5) | 16.3 (16.0-22.4) |
| Also the window | 3 | 8.2 (8.0-10.1) | 2.3 (2.3-2.6) | 15.5 (15.3-18.5) |
| Also early sums | 3 | 8.6 (7.7-11.4) | 2.2 (2.1-2.2) | 15.8 (14.8-19.4) |
| The closing batch in their place | 3 | 9.3 (7.9-9.8) | 1.7 (1.6-2.1) | 17.3 (14.4-17.4) |
| All parts | 6 | 10.0 (8.2-12.7) | 1.7 (1.4-1.9) | 17.8 (15.2-20.5) |

The window was too wide in that run, from the third of the wrong guesses below. With the final window, at a load of 70-100, seven rounds each:

| int4 | Last byte | Then | p99 | Median and worst round over the limit |
|---|---|---|---|---|
| Default testbed, with delegates | 6.4 (6.3-6.8) | 2.6 (2.4-2.7) | 14.1 (13.9-14.7) | 1.38, 1.44 |
| Without delegates | 8.3 (7.2-10.8) | 1.7 (1.6-1.8) | 15.6 (14.2-18.5) | 1.52, 1.80 |

Release 0.4.1 took 20.6 s (18.6-26.6) on the testbed's predecessor. With one worker's link 3 times slower, a first round took 29.1 s, and that worker was suspended.
On one machine without limited links (lossless, `--scale 0.015`), rounds with all parts took 7.4-9.0 s, and the alternate ones without any 8.3-9.4.

| Lossless, limit 52.7 s | Last byte | Committed | p99 |
|---|---|---|---|
| No part | 32.0, 33.5 | 40.9, 41.6 | 66.8, 67.3 |
| Without the window and the hold | 35.0 | 41.4 | 66.8 |
| All parts | 31.7, 35.3, 33.1, 36.1 | 38.2, 40.7, 39.2, 41.9 | 64.2, 65.5, 64.4, 67.2 |

That is 1.23 times the limit against 1.27, and no worker was suspended. The lossless changes have not run at full size, where the round took 1.44 times its limit before them.

The large batch without the hold, the narrower second `PREPARE` and delegated payloads were not timed alone.

## The window

| Rule | Last byte on the testbed, int4 | What happened |
|---|---|---|
| None | 11-13 | 400 streams in each link. Some wait for TCP's timeouts for 5-10 s. |
| 2 s of the highest rate, doubled while the rate rises or is below its peak (`alternatives/rate_window.patch`) | 10.5-12.5 | Congestion lowers the rate, so it admitted every site within 3 s. |
| 64, fixed | 7.3-7.6, and 9.2 cold | The best here, but it would limit 400 hospitals at 160 Mbit/s to 1.3 GB/s. |
| **Doubled on trial, and kept only with 30% more** | 7.5-9.3 | |

These are separate runs of four or five rounds; the limit is 5.8 s. In a model with evenly shared links (`test_admission_window.py`), sites whose own links are the limit lose up to 4.6 s in a
leader's first burst. Later they lose under 1 s. If an upload takes under 3 s they lose up to 2.1 s, because such a burst first tries half the size, and a gain below 30% is not taken.

At full size, 64 slots gave 6.7 GB/s with 20% of the workers' CPU time idle. Without a window it was 7.7 GB/s with 9%, followed by a tail of 2 s. A gain of 15% is too small for a trial to see,
so the smallest window now grows with the workers.

Lossless uploads filled the staging memory, ended together, and left the links idle until a compaction: at full size the rate swung between 9.3 and 6.0 GB/s, while 15 to 105 sites were sending.
Uploads in flight now take half of the memory. With 40 fixed slots on the testbed, the rate stayed above 85% of the links for 28 s; with 24 the last byte came 3 s later.

## Priority for traffic between workers

A worker can stop reading uploads while it receives a backup or partial sums, which TCP's flow control passes on to the sites (`alternatives/paused_uploads.patch`). Lossless, two or three rounds each:

| Testbed | Slowest fold of each round with a pause of 1.5 s | Without | p99 with, without |
|---|---|---|---|
| Default | 9.1, 9.7 | 10.3, 6.1 | 78, 79 |
| Receive buffers scaled with the model | 6.2, 5.5, 5.7 | 10.0, 8.0, 4.9 | 74, 78 |
| 3 workers, 300 sites, `--scale 0.04` | 11.9, 15.2 | 17.4, 12.4 | 50, 50 |

That is within the noise. The likely cause is that the sockets' buffers keep filling for longer than the pause, and a longer one comes near the sites' timeouts. It was dropped.
A slow backup now matters less: a lossless round has one beside its uploads, compactions free the memory meanwhile, and a suspension needs the peers' probes to confirm a fault.

## Wrong guesses

- That a low rate means a window that is too small. Congestion causes it too.
- That the last few waiting uploads can skip the window. Sites declare over most of a second, so the waiting ones were always few, and all 400 skipped it. Unit tests with one list of 400 passed.
- That halving the window after a burst re-measures the smaller size. A size that admits everyone is never probed, so one cold rate kept the window open for good.
- That a trial always gets its probe. With 29 workers, 232 slots admitted the rest of the burst, so every round repeated the trial. One worker then had 200 streams, of which a few ended 2-5 s after all others.
- That the workers' reported rate can start the hold. Under congestion the reports were 2 s late, and a batch of two took 8 s. Recently granted uploads now count as a burst without a rate.
- That a sum should yield to the event loop after each chunk. Under load, 25 uploads then took 0.9-1.5 s, and 322 took 0.5 s on idle workers. With turns of about 20 ms, 25 take 0.1-0.3 s.
- That a site's upload time should include its acceptance. A hold would then lengthen every site's lead before the next deadline, which applies only to the last byte.

## What remains

- At full size the workers' CPUs limit the upload, mostly in the network stack, at about 7.7 of the bare sockets' 10 GB/s.
- Stealing moves only the chunks that a site has not yet written to a socket. A stream that stalls after that is not repeated at an alternate before its timeout.
- A burst above one batch is not held. 4,000 sites took six batches, and the leader used 0.8-0.9 cores throughout. One batch would need a record of several values, and a validation that yields.
- Chunks at delegates get no early sums, and their partial sums are read only in the fold. One such transfer took 1.5 s in one full-size round.
- Uploads just before a deadline use the hold and the closing batch, and the window once it is known to fill the links. Their gain was not isolated: with a margin of 7 s, the commit followed the deadline by 1.3-1.7 s either way.
- A lossless burst keeps one float32 sum for every eight uploads until its batch, which shrinks the memory for uploads towards the end of a hold.
