# A cut link between two regions

## The problem

With the link between `eu` and `asia` cut, `FINALIZE` timed out once in each direction before `us` added all sums: 16 s. With the leader at one end,
it lost that region's workers after 6 s, and resigned after 15. If a restricted sum fixed the root, or the third region missed the mask service, a region was voided, which could lose accepted updates.

## Three mechanisms

| Change | Gain by itself, on [limited links](faulty-rounds.md) |
|---|---|
| Regions ping each other every second during a round, and the roots avoid a cut link | Between two followers' regions, 13-18 s become none. No tunnel is needed. |
| The leader's calls change to a tunnel | Its workers stay members, and uploads continue. Together with the first, the 20 s of one run become 4-9. |
| A root reads permitted sums through a tunnel | No time, but no void: two expected failures pass |

Workers' calls to the mask service use tunnels too, which made three more pass.

**Sums prefer another root to a tunnel.** All of a tunnel's bytes pass one Python process, while a third region's workers share the work.

## The tunnel

It is two ordinary requests to a replica, one upload and one download, whose frames are the bytes of an inner TLS connection. So it needs no new port and no change to the HTTP code,
and the target authenticates the real caller. Forwarding the JSON, as a follower does for sites, would have let the relay read mask sums.

The leader names the relay of a sum, and only in a region that may receive that sum in the clear. The region auditor of the deterministic simulation checks relays like targets, and fails without that rule.
A worker can open a tunnel only to a mask node or a placed worker.

## When a call changes its route

A fold or a vote is silent for a long time, so silence starts only a ping. The other routes get one 0.5 s later, and the route changes only if one of them answers first.
A cold tunnel at 330 ms needs about 1.1 s, so the change came 2.1 s after the cut. Each further inner connection takes about 1 s, and in one run that made a worker a suspect for a second.
Warm spare tunnels would avoid that, at the price of permanent connections between all regions. They were not built.

Sites usually share the cut link, and etcd's own links have no tunnel. So the term then moves to the replica that reaches all others, once no upload is in progress.

Only nodes with a region use tunnels. Within a region, suspending one end costs less, and in an overload the extra handshakes would do harm.

## Expected failures that remain

| Case | Why a tunnel does not help |
|---|---|
| The sum may not enter the third region, or there is none | The policy applies to ciphertext too |
| The leader's port is closed, or a forwarder passes nothing on | A replica that could be the relay already relays the sites' calls. Here none reaches the leader. |
| A full disk beside a replica with a closed port | No relay reaches that port either. Only a connection that this replica opens itself could carry the vote. |
| One cut link between the only two worker machines | A tunnel would carry every backup through a replica |
