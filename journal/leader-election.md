# Leader election and fenced writes

## Problem

One replica must decide each round, a deposed one must change nothing, and an etcd transaction that
timed out may still apply much later. Losing the leader's machine may add at most 15 s.

## Options

| Option | Failover | What it needs |
|---|---|---|
| A lease on the leader key, and a second compared key that orders the writes | Estimated at 9-10 s: an etcd election of about 3 s, after which etcd restarts every lease's 4 s minimum | Lease and watch APIs; two comparisons |
| **One key that every transaction compares and rewrites** | 3.35-4.17 s measured after a kill (`rolling-restart.md`) | `get` and `transact` |

The lease was rejected on that estimate and never built. etcd 3.4.16 also predates a fix for leases that a
former etcd leader revokes.

The key holds (replica, epoch, sequence). The leader rewrites it twice a second, and a follower that sees
no change for 3 s swaps in the next epoch. One comparison then does three jobs:

- It fences an older epoch.
- It resolves an unknown outcome: the leader repeats the transaction, and a failed comparison that shows its
  own new value is a success. A write is never abandoned within a term. If it cannot be resolved, or its
  caller is cancelled, the term ends, and the next term's first write fences it.
- It makes "latest version" linearizable on an etcd with known stale-read bugs. Waiting sites share one write.

The store's interface shrank to three methods, which made the deterministic simulation's fake small.

## Costs

Two writes a second forever, which compaction removes. A leader whose event loop stalls for 3 s is
deposed. That happened three times in 30 s during a full-size run on a machine that other work had
overloaded, with a load average of up to 83.

After an etcd outage the leader could not have renewed either, so followers give it half a timeout of
working quorum before they take over.

## A leader that only sites cannot reach

| Option | Result |
|---|---|
| The leader resigns when no site calls | Idle sites look the same, and it does not help one site with a missing firewall rule |
| Sites report it to a follower, which takes over | Two sites could cause failovers, and sites with different faults would pass the leadership back and forth |
| Followers always forward | Two thirds of the sites would pay a second hop for ever |
| **A follower relays when the site asks** | Chosen. The leader checks the call against the site's own role and limits. |

A site asks only after a replica has named the leader and a later connection to it has failed, so a cluster
that is merely starting causes no relaying. Where packets are dropped, the first call takes two timeouts, 16 s,
and one more every 60 s, when the site tries the direct link again.

A relayed call first waited for its own timeout, 8 s, even after the relaying replica had lost the quorum. A fault
test then saw a timeout that named no cause, once in about twenty runs: an earlier test had killed a leader, which
led again within 60 s, so the client still relayed. Wrong guesses: a leak in the test's partition, and a log write
that stalled the event loop (possible, and also fixed). 66 repeats, 18 of them beside heavy disk writes, did not
reproduce it; a scripted schedule does every time. The relaying replica now follows its own view of the leader,
and any direct reply ends a client's relaying.

## Sites that wait at a silent leader

A paused leader is replaced after 3 s, but a site noticed only when its call timed out: after 8 s, or 32 s with 4,000
sites. Only the last option was built.

| Option | Verdict |
|---|---|
| Shorter polls and timeouts | More calls, and each timeout of an overloaded leader costs it another handshake |
| Send a late call to every replica | A poll is always late, so it triples the load |
| Heartbeats inside a reply | A stalled leader would lose all connections although it keeps its term, and the site still has to find the successor |
| **One long poll at a follower, which answers when the leader changes** | One more connection while a call waits, and one call a minute |

`python -m benchmarks.leader_discovery` gives the seconds from the election to the slowest of ten sites' replies, here
at a load average of 100 on 32 cores. The two versions ran one after the other.

| Fault | Round trip | Before, 3 runs | With the poll, 8 runs |
|---|---|---|---|
| Kill | 0 | 0.88-0.95 | 0.16-0.67 |
| Kill | 300 ms | 0.64-1.82 | 0.52-1.54 |
| Pause | 0 | 5.09-5.27 | 0.12-0.47 |
| Pause | 300 ms | 6.29-7.14 | 0.58-1.42 |

In the first version, a follower without a quorum held the poll, and one pause in three still took 4.9 and 6.0 s. The
likely cause is that one follower's etcd reads stay blocked for seconds after the other has taken over. Such a follower
now answers `no_quorum`, and the site asks the next one.

A site ignores the report of a leader that it cannot reach, because it would otherwise abandon every relayed call.

## Reads after etcd's own election

The blocked reads above are real. With etcd's leader stopped, one of the two other members logged `timed out waiting for
read index response` and served no read for 8 s after the election. etcd 3.4.16 sends a read index request once, Raft may
drop it around an election, and all later reads queue behind it (etcd-io/etcd#9566). That replica could neither take over
nor name the leader.

| Option | Verdict |
|---|---|
| A newer etcd, which repeats the request after 0.5 s | We cannot rely on one being installed |
| Serializable reads | Not built: a replica's first read after its registration, and a new leader's, must be current |
| **For 10 s after any failed request, read in a transaction that also deletes an absent key** | It passes through the log, so it is linearizable and needs no read index |

Seconds from stopping the leader until both other members serve a read, in alternating trials at a load average of about 80:

| | Seconds |
|---|---|
| Ordinary reads | 10.5, 9.7, 9.8, 10.0, 9.6, 10.5 |
| **Through the log** | 2.5, 2.4, 2.5, 2.5, 2.5, 4.8 |
