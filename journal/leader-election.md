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
