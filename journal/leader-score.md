# Choosing the leader by score

## The problem

Elections were a race. With the leader's syncs delayed by 0.5 s, a round of 16 s took 38-78 s: the term ended only after one sync of 30 s, and etcd's leader stayed on the slow disk.
Across regions, the coordinator and etcd's leader were each in a random region. If only one of five replicas reached a majority, the others led and resigned in turn, for up to 400 s.

## The design

Replicas already called each other every 2 s. That call now returns a row: the sync time, and the round trip to each replica that it reaches. One call each minute carries 64 kB both ways.
A score is the sync time plus the round trip to a majority. `rules/leader_policy.py` decides from the rows, and `recovery/succession.py` acts.

Detectors that know more, such as which followers reach an accumulator, still end a term. They now name all candidates, and one function selects the successor by score.
The limits of 12 s for failed votes and for missing workers remain as they were, and name nobody.

## What keeps it from flapping

| Risk | Rule |
|---|---|
| Load looks like distance | Round trips count only between regions, as the shortest since the link last failed, in either direction |
| A shared disk stalls | All replicas sync at the same time, three times in a row, and each result must agree |
| The leader's own vote delays its syncs | They do not count while it has written over 32 MB in 10 s |
| A queue of threads looks like a slow disk | Only the `fsync` call is timed |
| The fault follows the leader | A replica gives up one term in ten minutes for each reason |
| The successor lacks something else | It must be healthy, and reach the mask service and every group that the leader does |

The disk's own probe runs every 5 s. A slow renewal of the term starts the comparison sooner: the term ended 2.2 s after the fault, and the next began 3.1 s later,
because the move of etcd's leader and the resignation each wait for the slow disk.

## etcd's leader

It follows the coordinator to another region, and leaves a slow disk. **Within one region it stays where it is.** That saves under a millisecond,
and [the loss of both](failure-policy.md#the-slow-failovers-were-etcds-elections) takes longer than that of either.

The first version moved it back once: its three confirmations took 3 s beside a cut link, and the term had changed meanwhile. It now checks the coordinator again before it acts.

## Not built

- **A shorter leader timeout.** Under [overload](bugs/failover-under-overload.md), healthy renewals have paused for up to 2.5 s, and probes are then late too. So a silent leader still costs its 3 s.
- **No extra wait after etcd's election, if the leader also answers no probe.** A follower that alone cannot reach it would depose it after any outage of etcd. One more renewal interval prevents that, and leaves a gain of about 0.7 s.
- **etcd's leader behind an MTU mismatch.** The large probes exclude such a coordinator. But Raft transfers its leadership only to a member with the whole log, which that link cannot deliver, so the known issue stays. Stopping the member was not tried.
