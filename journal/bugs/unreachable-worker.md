# A site that could not reach one worker was never counted

**Found by** a review of the documented limits, by a model. In the simulation, such a site had no update counted in 120
s. The test of two sites' reports also failed on 8 of 100 seeds.

**Cause.** Only a straggling queue moves to an alternate, never a failed one, and the leader keeps a worker that other
sites reach. In the failing seeds, a stalled site's grant had expired at each of its checks, so it got `waiting` and
never saw the new routing.

**Fix.** The plan that answers a report of unreachable workers routes their chunks to the others, which stage them as
alternates do. The leader stores nothing, so a full alternate costs only one more attempt. A request that does not poll
waits up to 0.25 s for its grant. Both also serve sites of earlier releases.

An independent test, by a model, showed that such a site could not persist, so its `close()` waited for the commit. From
feature level 3, its persistence plan avoids the same workers as its last upload, and a worker persists any chunk. A
second test showed that this missed a link that fails after the upload, and a change of the leader. So the site now names the
workers that have failed in its request, at the cost of one timeout. The list accumulates, or two failed workers would get each
other's chunks in turn, and it starts again once it covers every worker, [except after lost connections](alternating-workers.md).

**Test.** `tests/deterministic/test_partial_faults.py`: `test_site_that_alone_cannot_reach_a_worker_is_counted_and_persists`. The
other test now runs 24 seeds, and passed on seeds 0 to 99.
