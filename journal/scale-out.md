# Scaling out

Each bottleneck, in the order in which it appeared. [docs/scaling.md](../docs/scaling.md) has the
current figures.

## On one machine

These runs used `tuvara --sites 4000` at a tiny scale, so that only the cost of the site count was
left. The machine had 32 cores and a load average of 70-115 from other work. Wall times therefore
mean little, and the decisions rest on py-spy profiles of the replicas.

### 1. A burst of sites deposed the leader

At first, round 1 never finished. The event loop served every ready handshake in one iteration, at
about 2.5 ms each, so a renewal of the leader key, which needs several iterations, missed its 3 s.
The same held for the replies when one commit ended thousands of long polls.

| Option | Verdict |
|---|---|
| Connect the simulated sites in batches | Hides the problem; real sites reconnect together after a failover |
| The existing FIFO queue of bulk transfers | Built. A site's call then waited behind 327 frames instead of fewer than 100 |
| One more FIFO queue for all handshakes | Not built: a worker's new connection would wait behind 4,000 of them, longer than the worker timeout |
| A LIFO queue | Not built: it starves a node's connection whenever arrivals outpace the server |
| **A queue each for sites' handshakes and calls; nodes skip them** | Chosen |

A server learns who is calling only at the end of the handshake, so nodes mark theirs through ALPN.
The mark is not authenticated; a client that lies gains only its position in the queue.

### 2. Idle sites saturated the leader

The profile had a surprise: a *follower* spent 47% of its event loop on handshakes. An accepted site
holds two long polls of 5 s, so 4,000 sites make 1,600 calls a second, most of a core. Once replies
were 3 s late, sites timed out, closed their connections and tried the other replicas, and each
timeout cost three more handshakes.

The leader now recommends a poll of 1 s for every 200 sites, which bounds idle load at 400 calls a
second up to 24,000 sites. Nothing changes up to 1,000 sites. The price is that 4,000 sites notice a
silent leader after up to 32 s instead of 8 s. Heartbeats inside one endless reply would avoid that,
but need a new kind of endpoint in the transport and in the deterministic simulator; not built.

### 3. Work for each event that grew with the upload count

With 1 and 2 in place, the round still did not finish within 80 s.

| Share of the leader's event loop | Cause | Change |
|---|---|---|
| 26% | Admission visited every upload, up to 200 times a second | The interval grows by 20 µs for each upload. Each upload's demand is cached, and the disk budget is checked only for uploads that could use it. |
| 21% | Each reconcile validated every live upload ID, for each worker | It is built without validation. |

A reconcile also listed all eligible workers, which is quadratic in the workers; that was found by
reading, and was not measured. After these changes, rounds of 4,000 sites at scale 0.002 took 38 s
and 29 s with 2 workers, with one leader throughout. The gain of each change by itself was not measured.

## On separate machines

These were small virtual machines whose traffic passes through a user-space tunnel. The first wrong
guess was about them: we expected 0.3-0.4 GB/s for each core. The tunnel's processes are
single-threaded, so 4- and 8-core machines moved little more than 2-core ones, and the servers
became 2-core machines. [docs/scaling.md](../docs/scaling.md#the-machines) has their limits.

### 4. The admitted sites shared a few links

`tuvara-dense` on 16 machines fell from about 350 MB/s for each to 160, with half of their CPU idle,
while one site machine sent almost nothing for four minutes. Each site machine declares its 25 updates
back to back, and admission was first come, first served, so about four links carried all admitted
uploads. Hospitals behind one regional link would do the same. Arrivals of the same second are now
ordered by update ID, which is a hash. Afterwards all sampled site machines sent at once. The total
did not rise, because of 5; the gain of this change by itself is not known.

### 5. Busy workers were taken for idle ones

An upload that lasts over 10 s while the workers ingest less than 100 MB/s each is blamed on its
link. It moves to the disk budget, which admits another one. On slow machines this fed itself: more
uploads, each slower, until 146 GB of a `tuvara` round were on disk. `tuvara-dense` had accepted 1
update after 110 s. The rate was also instantaneous, so one dip between two waves moved every upload.

| Option | Verdict |
|---|---|
| A lower rate | Not built: it would cap fast workers that serve slow links |
| Admit more only while the total rate grows | Not built: the most general, but it needs a controller and a test bed with real links |
| **Idle means 5 s below both 100 MB/s and 25% of a core** | Chosen. The sampled workers' disks stayed empty. |

| Worker cores | First round before, s | After, s | Upload phase before, s | After, s |
|---|---|---|---|---|
| 16 | 199 | 173 | 109 | 107 |
| 32 | 166 | 159 | 106 | 96 |

These are single runs, and the staging memory also went from 3 to 2.25 GiB. A server whose network
card is the limit, below 100 MB/s for each process and with an idle CPU, is still misjudged.

### 6. The first touch of memory

In a profile of a worker's first 20 s, 76% of the samples were in the allocation of payload buffers.
These virtual machines fault in fresh memory at roughly 100-150 MB/s, and the page cache is fresh
memory too. That probably explains why spilling cost so much, and why a replica stores a version at
only 120 MB/s, with 65% of its CPU in the kernel. Nothing was changed: the heap keeps its pages, so a
worker pays once. For the replicas, see 11.

### 7. A worker that served downloads was suspended

In `tuvara-day`, two workers were suspended within 30 s of a commit as "unreachable for 2 sites". The
guard against that, a recently staged chunk, covered only uploads, while these machines were busy with
the downloads. A chunk served to a site now counts too. This is covered by a test, but `tuvara-day`
was not run again.

Three times, all before the change in 5, a fold or its backup transfer timed out and a worker
was suspended for 5 s.

### 8. The slowest machine sets the pace

Every site needs every worker, so each phase lasts as long as on the slowest one. In the transfer
floor, 32 machines of the same type were busy for between 78 and 172 s with equal shares. In one
download phase, three workers served 400-500 MB/s and then idled for 20 s while a fourth served 280.

`blockfed worker --weight` now sets a machine's share. Measured weights came later; see 14. The first 64-core run used the square root of each machine's speed in the floor,
because one measurement is noisy. There was no time for an unweighted run on the same machines, so
the gain of weights is not measured.

### 9. The commit is serial, and competes with the prefetch

Each replica must receive the whole model, whatever the worker count: 20 s at these machines' 120
MB/s. It took 36-60 s, because the last chunks come from the slowest worker, where a replica's one
connection competes in the tunnel with hundreds of sites that prefetch the same version. The prefetch
hides most of this up to 64 cores. See 11, 12 and 15.

### 1,000 machines: nothing new gave way

The run passed at the first attempt. The feared storm of placements did not occur: they run one at a
time, so 64 joining workers caused 10. The last three came 5-7 s apart, while 933 site machines were
starting. In one snapshot 303 complete uploads waited for a batch, so with updates of 0.1 GB the serial
batches of at most 100 are the next limit; that was not profiled.

### 10. What the machines can do

We had expected 0.3-0.4 GB/s of bare TCP for each core, and suspected our socket options. Bare TCP
between idle machines, for 4 s each:

| Machine | Receives, MB/s | Sends, MB/s |
|---|---|---|
| 1 core | 136 | 180 |
| 2 cores | 370-440 | 480-530 |
| 4 cores | 410-490 | Not measured |

The program's own share was 0.1-0.25 of a core; two tunnel processes and the kernel took the rest.
With 48 streams, the congestion control, the buffer sizes and the receive low-water mark each changed
the rate by about 10% at most. The tunnel runs over TCP, and dropped no UDP. So 32 machines need about
62 s for `tuvara`'s bytes without TLS, and the target of 60 s is below that.

### 11. Replicas wrote into new pages

The host takes free pages back within seconds, and each costs 4-5 CPU seconds per GB to touch again.
Writing 500 files of 1 MiB on one thread, with a sync for each:

| Option | MB/s | CPU s per GB |
|---|---|---|
| Buffered | 201 | 4.1 |
| **Buffered, then dropped from the page cache** | 785 | 0.6 |
| `O_DIRECT` | 1,327 | 0.2 |

The second is one call, needs no aligned buffers, and is faster than these machines' network. By itself
it did not shorten a commit, which still took 38 s because of 12. The same cost later appeared when a
vote read 2.4 GB back, in 6 s, so those pages are dropped too. Spilled uploads still pay it.

### 12. Prefetching starved the replicas

| Option | Verdict |
|---|---|
| No prefetch | Not built: the workers would idle for the whole vote |
| Workers pause sites while a replica reads | Not built: the same, because a replica uses a thirtieth of each worker |
| **Two prefetching sites for each worker, and a replica reads all workers at once** | Chosen |

A `tuvara` commit on 30 worker machines went from 38 s to 9.9 s. That run also had 13, and more staging
memory; the gains were not separated.

### 13. BBR overflowed the tunnel: the stragglers

Some sites had finished 90-130 s after the rest. With their errors logged, one round showed 184 streams
that stalled for over 10 s, all on the slowest workers. The sampled connections had resent 7-22% of
their bytes at a round trip of 390 ms, and were still in BBR's start-up phase, which ignores loss: a
stream of 37 MB ends before it leaves that phase. BBR is these machines' default.

| Option, same machines | Result |
|---|---|
| BBR | 184 stalls; the maximum was 13 s above the p99, and a second round had not ended after 200 s |
| **CUBIC** | 1 stall; the maximum was 1 s above the p99 |
| CUBIC with send buffers of 256 KiB (12 workers, scale 0.2) | The same download time, and uploads of 53-60 s instead of 35-37 |

A site also fell back to the replicas after five failures of any kind, which made a straggler slower
still. It now does so only after a timeout.

### 14. Measured weights

The slow machines were mostly the same in consecutive runs: those with a high steal time. The leader now
averages each machine's serving rate over the bytes of a download. A saturated machine shows its speed;
any other shows its share, and keeps it. Ingest rates say nothing, because admission holds all workers
to the pace of the slowest. Chunks move only while the round is empty, so nothing is resent. A
federation that always has an upload in progress therefore keeps its weights.

`tuvara --scale 0.2` on 12 worker machines; the first round has equal weights:

| Variant | Download in round 1, s | Round 2 | Round 3 |
|---|---|---|---|
| The full step each time | 36.3 | 23.0 | 31.0 |
| The same, second run | 40.3 | 32.7 | 32.0 |
| **Later steps halved** (with a faster transport) | 30.2 | 22.6 | 25.1 |

On 29 machines, whose download took only 18 s, the later rounds took 21 and 22 s, of which the vote took
15. The workers' logs of that run were lost. We suspected a machine that measured fast and then slowed, and
lowered the highest weight from 2 to 1.25 times the median. 16 may have been the real cause.

With that bound, later rounds were 6-32% faster than the first in five runs on 4 to 64 machines, but the
first round also pays for handshakes and new pages. In the full-size run on 29 machines they gained nothing.

Uploads come in waves, with most workers idle for a third of the time; the slowest never is. A wrong guess: we reserved 45% of
the staging memory for complete uploads, so that the next wave would start during a fold. The upload took
36-37 s against 34-35. Another: with 39 site machines for 30 workers, the slowest *site* machine set the
last 20 s of the upload. Later runs have at least two site machines for each worker.

### 15. The deadline waited for 2.4 GB

In `tuvara-day`, versions committed 10.6 and 14.0 s after the deadline, because a replica receives
210-290 MB/s. Yet almost nothing changes in a round's last minute. The leader now finalizes 16 s early
and has the replicas store that candidate; the real vote reads the equal chunks back and copies the rest.
This needs no new message, because a vote could always replace an abandoned candidate. An update that
arrives in between costs the full time again for its blocks. In three more rounds, versions committed
1.8, 1.7 and 2.0 s after the deadline. The first early vote took 15 of its 16 s.

### 16. The leader's own copy starved its sites

The fix for 12 had a cost that 4-core replicas hid. On a 2-core leader, each loop iteration served up to 64
streams but only four calls, so about 1,600 calls timed out in two commits, and the workers idled while
sites looked for the leader. A replica's chunks now take turns. On the same servers, no call timed out, and
rounds took 95 and 85 s instead of 143 and 135. Much of that gain came from leaving out the 10 slowest of
128 site machines: one, with 60% steal time, had held a round open for 30 s. A leader that shares 2 cores
with a worker still times out.

### 17. The slowest of 64 machines

From 8 to 128 worker cores, the upload grew from 38 to 52 s, and the commit from 1 to 13. In the upload, one
machine was saturated throughout at 200 MB/s while the others idled in waves; it served fast, so its weight
stayed high. Weights from both directions, or a second source for each chunk of a download, are the next
steps. Neither was built.

### 18. The floor on the same machines

An earlier 64-core run, with 115 site machines and other runs on the same hosts, took 157, 157 and over 180 s
(unverified: one worker had over 40% steal time), and 203 and 157 s with the replicas on three of 32 worker
machines. It had no floor, so we estimated 1.85x from 12 workers at scale 0.2, where rounds took 76, 62 and
63 s against a floor of 45.3 s (1.69x, 1.37x, 1.38x). Measured with its floor on new machines, the ratio was
1.43x; the machines, their load and the commit all differ, so the cause of the gain is not known.

That run was at commit b096835, with 3 replica, 29 worker and 67 site machines. A 68th took part in the first
floor, had 48% steal time and was then left out. The history check passed on 4,805 events. The largest worker
peaked at 4.27 GB, and the largest replica at 0.39 GB. Its copy of the source also logged request errors, and
had three experiment switches, which were at their defaults.

| | p99, s | Maximum | Upload | Commit | Download | Server CPU, s | Over the faster floor |
|---|---|---|---|---|---|---|---|
| Floor, before the rounds | | 88.3 | 44.5 | | 43.8 | 838 | |
| Round 1 | 145.3 | 145.8 | 81.1 | 10.9 | 53.8 | 1,376 | 1.65x |
| Round 2 | 126.3 | 127.0 | 71.7 | 10.5 | 44.9 | 1,059 | 1.43x |
| Round 3 | 115.5 | 115.7 | 69.5 | 11.1 | 35.1 | 1,033 | 1.31x |
| Floor, after the rounds | | 94.5 | 47.8 | | 46.6 | 855 | |

### 19. The same run again: the ratio depends on the machines

The run was repeated on new machines with the unmodified source of 33c3bb0, and four rounds.
Section 20 has every round.

| Commit | Median p99, s | Fastest round | Upload of later rounds | Floor before | Floor after | Median over the faster floor |
|---|---|---|---|---|---|---|
| b096835 | 126.3 | 115.5 | 69-72 | 88.3 | 94.5 | 1.43x |
| 33c3bb0 | 123.7 | 105.5 | 65-69 | 75.1 | 101.9 | 1.65x |

The rounds took about as long, and the ratio rose because the first floor's download took 32 s instead of 44.
A fourth round dilutes the slow first one: the median of the first three is 131.2 s, or 1.75x. The commits
were not run alternately on the same machines, so these figures show neither a gain nor a regression.

We had assumed that steal time during the first floor identifies the slow site machines (see 14). This time
one passed that check and then stayed near 50%, receiving about 120 MB/s. Samples of every machine's traffic,
2 s apart, show it downloading alone for the last 7, 26 and 12 s of rounds 2 to 4 and the last 25 s of the
second floor. It held 6 of the 400 sites, more than the 4 that a p99 ignores. The run was not repeated without
it. Subtracting those times from the rounds' maxima leaves 105-111 s, about 1.4-1.5x the first floor, so the
target would probably still be missed: the upload and the commit together take as long as that whole floor.

### 20. Every round of that run

3 replica machines, 29 worker machines with `--staging-memory 3500MiB`, and 67 site machines, all of family
26, at commit 33c3bb0. Sites then downloaded during the vote, which was [removed for privacy](prefetch.md). The workers have equal shares in round 1, and measured
weights afterwards. Every round counted all 400 sites, and the history check passed on 6,406 events.

| | p99, s | Maximum | Upload | Commit | Download | Server CPU, s | Over the faster floor |
|---|---|---|---|---|---|---|---|
| Floor, before the rounds | | 75.1 | 43.5 | | 31.6 | 797 | |
| Round 1 | 152.1 | 152.7 | 87.0 | 12.6 | 53.2 | 1,328 | 2.03x |
| Round 2 | 105.5 | 112.1 | 65.4 | 11.1 | 35.6 | 992 | 1.41x |
| Round 3 | 131.2 | 132.8 | 65.5 | 10.2 | 57.2 | 999 | 1.75x |
| Round 4 | 116.2 | 123.1 | 69.1 | 10.7 | 43.4 | 1,000 | 1.55x |
| Median of the rounds | 123.7 | 128.0 | 67.3 | 10.9 | 48.3 | 1,000 | **1.65x** |
| Floor, after the rounds | | 101.9 | 44.0 | | 57.9 | 780 | |

The floor ran on all 32 server machines, with two processes each and `--gigabytes 441 --engines bundled
--concurrency 1 --balance`, which gives each piece to the first free server. Its first run had a 68th site
machine, which had the highest steal time, 29%, and was then left out. No other machine was. The target
compares the median of the rounds with the faster floor.

Another site machine slowed down after the first floor, to about 50% steal time. It finished its downloads
7, 26 and 12 s after all others in rounds 2 to 4, and 25 s after them in the second floor, which therefore
measures that machine and not the servers. Against that floor, the rounds took 1.49x, 1.04x, 1.29x and 1.14x.

On the servers' side, the upload accounts for most of the difference in the later rounds: 65-69 s against
43-44. Only 29 of the 32 machines receive updates, each phase waits for the machine that is slowest at the
time, and weights change only between rounds. The largest worker peaked at 4.29 GB of memory, and the largest
replica at 0.44 GB.

### Open

- Streams pile up on the slowest worker. With 4,000 sites, 6,570 of about 116,000 download streams timed
  out and were repeated, and the workers served 170 MB/s instead of 300. No site was late by more than
  2 s. Downloads would need admission too, without holding back sites on slow links.
- Groups of sites were not built. 64 workers and 400 sites, and 29 workers and 4,000 sites, needed none.
