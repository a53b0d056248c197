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
