# A healthy leader was replaced about once in an hour of overload

**Found by** `taskset -c 30,31 python benchmarks/fault_machine_loss.py --overload-minutes 60 --seed 90107`, which [had failed before](../performance-runs.md) on cores that other jobs shared.
It was repeated unchanged while `taskset` kept other work off those two cores. That work shared the memory and the disk, at a load average of 30 to 140.

| Commit | Result | Failovers | Suspended, suspected or lost workers |
|---|---|---|---|
| d6c45a67 | **Failed.** All 6,552 updates counted. | 1 | 0 |
| 5d76f160, repeated to keep the logs | **Failed.** All 5,832 updates counted. | 1 | 0 |
| 0e3b7277, with both fixes below | Passed. All 8,472 updates counted. | 0 | 0 |

One clean hour is weak evidence against a rate of one failover in an hour: that rate passes about one run in three.

**Symptom.** In the second run, a follower took over 9 s after a commit, and the leader noticed that 1 s later. Neither logged anything before.

**Method.** A copy of the source logged the gaps between the leader's writes, each collection, each new connection to etcd, and each slow request with its wait for a core.
Runs of a few minutes had no failover, but two mechanisms each took most of the 3 s timeout. The failed hours' logs cannot show which one ended their terms.

## Cause 1: a storm of handshakes with etcd

A request that takes over 0.25 s polls etcd's status, to notice an election. Each pending request did so by itself, on a new TLS connection, and its reply cancelled that poll, which closed the connection.
A replica has about six periodic reads. The handshakes ran on the thread that renews the term, and slowed the next requests in turn.
Without an injected fault, one renewal took 2.33 s beside seven status requests, and that thread waited for a core for 90% of the first 1.4 s. Both followers had the same storm.
In the failed run, an etcd member logged a handshake that its client had ended, 3 s after the takeover.

**Fix.** All requests to an endpoint share one status request, and none cancels it.

These runs of 3 minutes stopped every etcd member for 0.5 s in every 7 s, to start the storm. Both versions ran at once, and then swapped their cores. Other jobs also used cores 28 and 29.

| Cores | New connections, before | After | Gaps over 1.2 s, before | After |
|---|---|---|---|---|
| 30, 31 | 169 | 3 | 9, up to 1.76 s | 3, up to 1.25 s |
| 28, 29 | 111 | 7 | None | None |

## Cause 2: full garbage collections examined the imported modules

A replica froze the survivors of each collection. `gc.unfreeze` is not selective, so each full collection also examined the modules' 104,000 objects, beside about 12,000 others, and held the interpreter lock meanwhile.

**Fix.** A replica's survivors stay in a generation that is never due, and the modules stay frozen. Workers are unchanged: they renew no term.

| Forced collections in the overload | Median | Longest | Longest gap that one caused |
|---|---|---|---|
| Before, 37 of all replicas | 0.90 s | 1.87 s | 2.52 s |
| After, 26 of the leader | 0.17 s | 0.40 s | None that we could attribute |

The leader's first collection needs 120,000 net allocations. It had 34,000 after 10 minutes, and gained 20 to 40 each second, so that may or may not have happened within the failed hours.

## Wrong guesses, and options not built

- The other work seemed to stall the disk. A probe that synced a file on it three times a second saw no delay over 0.5 s.
- The collector seemed to explain everything, until the run that checked its fix showed the storm.
- The followers' [scaled timeouts](timeouts-under-cpu-starvation.md) stay near 1, because their threads mostly sleep. Scaling by the wait for each CPU second, or by a factor that the leader publishes, would delay the replacement of every busy leader that fails.

**Limit.** A collection of [thousands of sites' objects](../many-sites.md) on overloaded cores can still outlast the timeout.

**Cost.** A status request that joins another can fail with it, up to 2 s after the fault has ended. Garbage from a replica's imports is never freed.

**Test.** `tests/metadata/test_status_requests.py`, and `test_replica_collects_survivors_without_examining_the_imported_modules`.
