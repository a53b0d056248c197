# The leader's cost for each site

## Problem

9,000 sites with a model of 48 kB took 200 s, at 20 ms of leader CPU each. Scans of all uploads and connections were 40-62% of the
profile. The target is 10,000 sites in 30 s at 2 ms each, within 1.25x of the cost at 1,000.

## Each change by itself

CPU time of the component alone, in three alternating runs on a heavily shared 32-core machine.

| Change | Input | Before, µs per site | After |
|---|---|---|---|
| Admission keeps running totals, sorted queues and cached sizes | 10,000 uploads, 100 more in each pass | 236-248 | 36-40 |
| A request for a confirmation wakes only the renewal, not every waiting request | 300 requests during one write | 119-293 | 44-45 |
| | 1,000 requests | 845-1,211 | 36-39 |
| A term signs and verifies each attestation once | 4 requests for each site | 238-313 | 6-13 |

Not timed alone:

- Connections are checked against the revocations only when those change. The sweep was 2.1% of a profile with 2,000 sites.
- The scheduler reads only the oldest complete uploads, from the state machine's index. Groups have an index too.
- A compaction starts only if an admission has left an upload waiting. Before, any upload between two passes counted.
- Above 1,000 uploads, reconciles are spaced by 50 µs for each, because each one lists all of them.

Timeouts are still found by a scan, at an interval of 1 ms for each upload, so its share of the CPU is constant. A heap would need an
update for each progress report. Waiting slow uploads and persisted updates are also still scanned.

## Whole rounds

`python -m benchmarks.leader_cost --rounds 3`, in ms of leader CPU for each site and round. Every version was verified.

| Code | Sites | Load average | Rounds 1, 2, 3 |
|---|---|---|---|
| Before | 1,000 | Not recorded | 10.9, 6.2, 5.1 |
| Before | 3,000 | About 60 | 13.4, 7.6, 7.5 |
| Admission | 3,000 | About 150 | 10.4, 6.3, 6.0 |
| Also confirmations | 3,000 | About 140 | 13.3, 8.8, 6.8 |
| Also attestations | 3,000 | About 190 | 19.1, 15.3, 17.3 |
| Before | 1,000 | About 160 | 48.6, 37.6, 25.2 |
| All, at the same time as the previous row | 1,000 | About 160 | 45.1, 33.7, 16.4 |

**These runs cannot rank the changes:** other load moves the same code by a factor of five. A longer round has more polls and more of
the leader's fixed cost, and timeouts add handshakes. A run with 9,000 sites was stopped when etcd lost its quorum under that load.

**All three targets are missed.** Later runs, of which the first two rows alternated:

| Code | Machine | Sites | ms for each site: round 1 | Later rounds | p99 of later rounds, s |
|---|---|---|---|---|---|
| 0608afd, before these changes | Shared, load 15-170 | 1,000 | 10.5, 11.2, 14.5 | 5.1-7.2 | 7.0-13.6 |
| 569ad80, with other changes too | The same | 1,000 | 8.5, 10.9, 11.7 | 3.4-5.8 | 5.6-16.3 |
| 569ad80 | The same | 9,000 | 12.6 | 8.4, 7.7 | 108, 110 |
| Release 0.3.1, the one of three runs that succeeded | Dedicated, 32 cores | 3,000 | 12.5 | 6.1 | 20.9 |
| 66aa415; the last two runs were contended | The same | 3,000 | 6.5, 8.6, 9.2 | 2.8, 4.3, 4.1 | 8.7, 13.6, 10.8 |
| 66aa415 | The same | 1,000 | 9.1 | 4.0 | 4.6 |

On the dedicated machine, 9,000 sites did not finish within the 190 s that remained, and a site had no answer for 68 s. The likely cause is
the limit of 20,000 open files: each site holds two connections, and in the completed run the leader refused connections at that limit.

The remaining profile is flat. A site makes about 4.1 requests in a round, and needs 0.13 etcd writes for confirmations.
Serving connections takes 55%, of which the handlers are 19%; batches and the commit take 8%. A large further gain needs fewer
requests at the leader, such as followers that answer the polls.

## Manifests

The leader sent each site the whole manifest. A site must rebuild the exact bytes, including fields that it does not know, so the delta
works on the text: each digest that the parent has becomes an index, and zlib codes the rest. With synthetic manifests in which every chunk changes:

| Chunks, steps for each | JSON | zlib alone, in base64 | Delta | Encoding, once for each version | Decoding |
|---|---|---|---|---|---|
| 1,200, 8 | 1.99 MB | 1.15 MB | 0.20 MB | 0.08 s | 0.11 s |
| 15,242, 1 | 4.33 MB | 2.53 MB | 1.73 MB | 0.27 s | 0.25 s |

The new digests alone are 1.30 MB of the second row. Omitting unchanged blocks would gain nothing in a round that advances all.
A new process, a site that skipped a version, and a leader before its first commit use the whole manifest.

## One connection for each site

A profile of 3,000 sites has no scan left above 2%. Counting events instead, with 2,000 sites, showed two costs that a flat profile hides.

| Cost | Change | Before | After |
|---|---|---|---|
| Garbage collection examined each surviving object in all three generations | A replica freezes the survivors of every collection, and collects a sixth as often | 0.50-0.73 ms for each site and round | 0.09-0.49, median 0.13 |
| A site polled for its outcome and for the next version on two connections | Above 1,000 sites, an accepted status carries the empty offer, which answers the second poll | 4,850-6,570 handshakes in three rounds | 3,820 |

At a load average of 25, neither change moved the total beyond the noise: 3.6-4.8 ms in later rounds before, and 3.6-3.7 after both. The second one matters
because it halves the leader's open files. It delays a fetch by one round trip and one confirmation, so smaller federations keep both polls.

- **Letting the two polls alternate** needs no new field. It was rejected on paper: a site would learn of a void up to 50 s late.
- **Holding the version poll without an offer** would hide a rotation's announcement from the sites of a paused round.
- **Reusing the built ledger** would save its decoding, 3.5% of the profile. That decoding is its only validation before the commit, so it stays.
- **TLS resumption** stays off, because a session would outlive its certificate. So a round in which the sites connect costs over twice as much.

## Separate keys for replaced keys: not built

Each site's record already has its own etcd key. Only replaced keys and revocations share the `state` value, which each commit rewrites. Without them it has
about 1 kB. After 10,000 renewals it has 941 kB, which take 2.8 ms to encode and 6.9 ms to decode. Each replica polls it four times a second, so that decoding then takes 3% of a core.
Splitting it would gain nothing in the benchmark, and about that much after every site has renewed. It would lift the limit of 10,000 sites and the known issue of a second rotation, but it changes how followers learn of
revocations, and backups and restores, and workers would still get the whole list.

## 10,000 sites on an idle machine

At b088394, `python -m benchmarks.leader_cost --sites 10000 --site-processes 20` ran three times on 32 AMD EPYC cores, within 20,000 open files.
The first round, with its handshakes, counted every site at a p99 of 98.5, 92.5 and 86.7 s: 60-68 s for the upload, and 24-31 s for the download.
All servers together used 265-308 CPU seconds. Each run was stopped before its second round ended, so the leader's share was not printed.

Those 87-99 s are first rounds, so a later round's cost does not apply to them. One run of 3,000 sites in 5 processes, on a loaded machine, took 9.0, 3.9 and 4.1 ms
of leader CPU for each site, at a p99 of 20.2, 14.3 and 14.2 s. So the leader's CPU time was 1.3 times the first round's p99, and 0.85 of the later ones'.
At 9 ms, 10,000 sites need 90 s. That suggests the leader's CPU as the limit, and no other wait; it was not confirmed with 10,000.
