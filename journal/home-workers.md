# Home workers

## Problem

One Python leader answered every call of every site. From 400 sites on, its core was 88-100% busy in each upload, more with connections than with decisions.
At 3615de7d, on an idle machine with 32 cores, 10,000 sites with updates of 16 kB took 78-86 s, and 400 took 2.4-2.9 s. The hardware needs 0.7 and 0.03 s.
With 3,000 continuous sites, a first round counted 153, because the leader's queue was longer than their lead.

Unless a line says otherwise, the figures here are from `tuvara --scale 0.00002 --cold` with 4 workers. Servers and sites shared 4 cores of a machine whose
load average was 50-135, so only ratios between alternating runs mean much. Every version was verified.

## Options

| Design | Leader, ms of CPU for each of 2,000 sites | What a worker can do |
|---|---|---|
| 0.4.1: direct calls | 3.7, 4.0, 4.6 | Nothing with calls |
| A prototype: the worker keeps each update's status, answers polls itself, and shares one leader call among equal version requests | 1.3 | Pose as any site, and give a site any manifest, outcome or old version |
| **Chosen:** the worker only multiplexes. The leader runs the handler of each call, and tags bind the reply to the request. | 2.7, 2.8, 2.8 | Read, delay, drop or repeat a call |

The prototype is twice as cheap for the leader. But a site cannot verify an attestation, so one worker could hand its sites a model of its choice, which no worker could before.
A signature on each offer would stop that, but not an old offer: freshness needs something from each request. A keyed hash costs about 2 µs, so the leader can afford one for each call.
The chosen design also needs no second copy of the state machine. Persistence, masking, regions, revocation, allow lists and rate limits work because the same handlers run.

- **The worker may forget any call.** The site repeats its request every second, with the same random ID, until it has the reply. So a new leader or a lost exchange only clears a table.
  The repeat is also how a site notices a silent worker, after about 2 s instead of a poll's timeout of 8-160 s.
- **The worker learns the leader from its reconciles,** so sites hold no poll at a follower. A site's two handshakes with replicas in each round are gone.
- **Errors have no tag.** A site repeats the call at the leader, which also refreshes a key that a renewal or a rotation has replaced.
- **The large fields of an offer** are encoded once, and cross to each worker once. The tag covers their digest.

## Whole rounds

| Sites | 0.4.1, p99 of each round, s | With home workers and [delegates](small-updates.md) |
|---|---|---|
| 400 | 4.3, 4.5; 4.0, 4.2; 4.4, 4.1 | 2.1, 2.0; 2.1, 2.1; 2.1, 2.1 |
| 2,000 | 18.6, 18.3; 15.4, 15.6; 14.6, 14.6 | 10.2, 10.5; 8.9, 10.7. Without delegates: 12.7, 14.6. |
| 10,000 | Not run here; 78-86 on 32 idle cores | 45.8, 54.5, with the leader at 2.5-2.6 ms for each site |
| 4,000, `--scale 0.1`, int4, on 64 server cores, at 380e3176 | 86, 98, on another day | 44.5, 36.1: 3.5 times the limit in the second round |

The 4 cores are the limit in the first three rows: all processes together need 19 ms for each of 2,000 sites, against 24-30.
The last row precedes the changes of the next table, except the first.

## Each further change

| Change | Gain by itself |
|---|---|
| The guard looks for departed sites once for each change of the registry | It was 4% of the leader's profile with 3,000 sites, and quadratic. Not timed alone. |
| An ordinary update passes the guard by three comparisons for each block | 0.98-1.01 s for 10,000 updates became 0.12-0.22, in `alternatives/ledger_columns.py` |
| The seal sorts no samples unless one is large, and sums the weights once | 0.77-0.85 s became 0.41-0.67, likewise |
| A turn of the leader's event loop has 16 calls, not one, and a reply takes no second turn | Below this machine's noise. On the cluster, 4,000 version requests had waited 2.6 s in that queue. |
| Above 1,000 sites, scheduler passes are 5 µs apart for each site | Not timed alone. The passes were 7% of the profile with 4,000 sites, and then 2% with 2,500. |
| The admission window holds at least 128 MiB | With 64 slots, 640-1,300 of 1,500 tiny uploads were waiting. The p99 did not change here, where the cores are the limit. |
| A fetch starts from an offer that waited for the commit, and the manifest's delta is encoded during the vote | At full size, `/v1/version` took 0.58 s between the outcome and the first chunk. On a second, faster cluster, that phase then took 0.05-0.34 s, against 0.54-1.13; the vote had changed too. |
| After a worker's loss, a site contacts only the new owners, and the leader accepts no completion of an outdated plan | A simulated schedule shows no other request and no empty batch. Not timed. |

## The queue time

The leader announces 5 ms for each site, about twice its measured cost. A site adds that to its lead, and spreads its start over the same time, so the estimate may be too low by half.
A measured rate was rejected on paper: the first round has none, and the CPU time of a long round is mostly idle cost.

`simulate tuvara --continuous --sites 3000 --scale 0.00002 --round-seconds 60 --workers 2` then counted 3,000 sites in each of three rounds, at least 20 s before the deadline, in one run.
It had home workers too, so it does not show which change was needed.

## Faults

One run each with 1,500 sites, in which the second round's p99 has the fault. No site connected to a replica, and every site counted.

| Fault, when most sites had declared | p99 of the rounds, s |
|---|---|
| The leader is killed | 17.3, **21.4**, 12.2 |
| The leader is paused | 11.3, **18.7**, 10.5 |
| A worker is killed | 7.2, **10.1**, 17.9 |
| A worker is paused | 11.8, **25.7**, 12.9 |

They exposed two costs, which are fixed but not timed again. Updates that reached a new leader before its first assignment got no delegates, and a site with a silent home fetched from every worker.
A paused worker still costs its sites their timeout, which grows with the sites of each worker: 7 s here, and 25 s with 10,000 sites on 10 workers.

## What limits it

**The leader's core.** At 2-2.6 ms for each site, 10,000 sites need 20-26 s, against targets of 15 s and 6 s. Its profile is flat: the four calls of a site take half, of which the handlers are half again.
Batches and the commit take 11%, and admission 5%.

| Next idea | Result |
|---|---|
| Cheaper calls: no rate limits, cached keys, one check of each declaration, and exchanges 50 ms apart (`alternatives/unchecked_home_calls.patch`) | With the leader on its own core, 1.9-2.3 ms against 1.9-2.9. Even this unsafe bound is within the noise, so it was not pursued. |
| Batches and ledgers by column (`alternatives/ledger_columns.py`) | After the guard's changes, the records of 10,000 sites cost 1.1-1.4 s, and columns 0.05 s. That is a twentieth of the leader's time, for a new stored format. Not built. |

Columns pay only together with fewer calls. The next design should keep the tags, and remove the rest of each call: the worker leases upload IDs and sends one row for each complete update, with the site's tag.
The leader then returns one tag for each row with the outcome and the offer. That is one pass over arrays, without a task for each call.

`MAX_SITE_COUNT` stays at 10,000. The replaced keys of more sites do not fit the state's one etcd value, and no larger run was made.

## Wrong guesses

- Calls through a worker were first not counted as evidence that the leader is reachable. A leader that only its followers could not reach then resigned, although every site was served.
- A site that could not reach its home then waited a second, longer timeout for the same worker's chunks. It now reads them from the others.
- Stall checks first went through the home worker, which may be the silent one. Up to 1,000 sites, they go to the leader.
- Letting the outcome carry the offer would save a call, but the offer could then precede the fetch that returns it, which breaks invariant 9. The early offer is therefore always confirmed.

## On an idle machine

Commit afb5057e, 32 vCPUs of an AMD EPYC (family 25), 10 workers, 18 site processes, `--scale 0.00002 --cold`, one verified run each. 400 sites took 1.0, 0.9 and 1.0 s, against a target of 0.7.
10,000 took 32.2 and 31.1 s, against a target of 15 and an estimate of 25. Their last byte arrived after 13-15 s, and the commit followed 11 s later.
