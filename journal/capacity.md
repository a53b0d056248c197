# How many sites and blocks one round can hold

## Problem

Blocks were limited to 4,096 and a roster to 50,000 sites, but nothing limited their product. A ledger names each
contribution, one block of one site, up to eight times. 260 sites with 4,096 blocks made a vote of 276 MB, above its
limit of 256 MiB, and the round never committed.

## The real limit

The first guess was to raise the vote's limit, or to compress it. But the leader renews its leadership on the event
loop that also builds the ledger, and another replica takes over after 3 s. These are CPU seconds, from one run
with 400 sites, 653 blocks, buffers, step counts and names of 64 characters, on a shared AMD EPYC virtual machine:

| Step | Seconds | Change |
|---|---|---|
| The guard reviews new sites | 3.4 | It skips values that are within the limits without any allowance. |
| A new leader loads the open round | 1.6-2.5 | It yields after each batch. |
| Weights, ledger and its JSON of 150 MB | 1.2-1.4 | The leader renews before it sends a large ledger. |
| Encoding the vote, for each replica and each poll | 0.6 | It is encoded once. |

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| Option | Verdict |
|---|---|
| Raise the vote's limit, or compress the vote | 1.6 million contributions would stall the leader for several timeouts, and store about 1 GB in each round. |
| A ledger with indexes in place of names | About ten times smaller, but a second stored format, and the guard and the parsed ledger keep their cost. |
| Lower the limit on blocks | It forbids 4,096 blocks with 50 sites, which work, and still allows 50,000 sites with 100 blocks. |
| **Limit the product at enrollment, and check a planned site count at `init`** | Stored ledgers do not change. The check at `init` matters because blocks cannot be merged later. |

Metrics and evaluations are bounded in each round instead. Their worst case, about 300 kB for each site, would
otherwise limit every federation to a few hundred sites.

## At the limit

400 real clients with 750 such blocks make a record of 173 MB. With 3 replicas, and a load average of 25-55 on 32
cores, one run each:

| Code | Close to commit | Leaders lost |
|---|---|---|
| Without the last two changes in the first table | 28 s | 2 |
| With them | 9.5 s | 0, and 1 during the next round's uploads |

A second round, on that parent, committed 22 s after its leader was killed. The load average was then 170, and the
leadership had moved six times during its uploads.

The margin at the limit is thin on an overloaded machine. The guard still recomputes every block's medians for each
batch, which took 90% of the leader's time.

## The site count

A later review found that 50,000 sites could not have worked. The cluster's state is one etcd value of at most 1.5 MiB.
It holds 96 bytes for each replaced key, and a site has one from its first renewal on. A void adds 67 bytes for each of
up to 10,000 sites. From about 9,400 renewed sites with long names, a void's transaction was therefore too large for
every leader. From about 16,300, so was a renewal. These counts are computed.

| Option | Verdict |
|---|---|
| One etcd key for each replaced key | A second stored format, and every reconcile would still send all revoked IDs to each worker |
| Raise etcd's limit | Not possible with an external etcd, and each replica reads the state four times a second |
| **10,000 sites and 12,000 replaced keys; voided names fill the remaining space** | 25 times the reference federation. No run has had more than 4,000 sites. |
