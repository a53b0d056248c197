# Persistence alternated between two workers behind a proxy

**Found by** a model, in repeated runs of an independent test: 40 chunks through tunnels of 3 MB/s that end after 7 s. `close()` took 15-17 s in five
of eight runs, and 52-54 s in three, which exceeds that test's timeout of 50 s. No release has the bug.

**Cause.** A trace of a slow run showed that the first plan avoided one worker, as the last plan of the upload had. The other's tunnel ended, so the site
reported it. Once the list of [unreachable workers](unreachable-worker.md) covered both, it started again with the last failure. So every plan had one worker and
one stream, and each worker's batch was halved from 40 chunks in turn. In the fast runs both tunnels ended in the same attempt, and the leader ignores a complete list.

**Wrong guess.** That each new plan has another upload ID, which discards the synced chunks. The ID was the same in every plan.

**Fix.** If lost connections complete the list, the site sends it whole once, so the next plan uses every worker. After that attempt the list starts again, so a worker that
resets every connection is still avoided. Timeouts and refused connections are handled as before, because a further attempt could cost a timeout.

The test then passed 12 times in a row. In nine traced runs, `close()` took 13-20 s eight times, and 31 s in the one that began with a single worker. Halving the number of chunks that were sent, instead of the batch, was not built:
a connection that fails at once would leave batches of one chunk, each with a sync.

**Not explained.** The independent test failed once more after the fix, on a loaded machine, and its output was not kept. In 72 further traced runs `close()` took 14-32 s, so the failure
did not repeat. In 32 of the last 48 it took about 30 s. The two of those traces that were read began with one worker, and lost two attempts before a plan had both.

**Test.** `test_persistence_returns_to_all_workers_only_after_lost_connections`. `test_worker_that_resets_each_connection_is_avoided` also passes without the fix.
