# One node without the mask service stopped every round

**Found by** an independent test of secure aggregation, by a model. No version committed in 90 s while one worker or the
leader was cut off from the mask nodes. During a real outage, 16 empty versions made every waiting update stale.

**Cause.** `no_quorum` was always taken for an outage of the service, and a round without an advancing block did not
need the service.

**Fix.** If a worker reports `no_quorum` while the leader reaches the service, its machine is suspended. A leader that
cannot reach it asks the other replicas, and resigns only if one can; a timeout alone would change the leader throughout
a real outage. An empty round commits only while the service answers, or by `round close`.

**Test.** `tests/deterministic/test_partial_faults.py`: its last two tests.
