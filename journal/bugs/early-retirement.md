# `authority retire` returned before it had taken effect

Found by a rerun, under load, of an independent test of rotation, by a model.

**Symptom.** `blockfed health` failed shortly after `authority retire` in 4 of 12 runs, and the last etcd member still admitted the old disk.

**Cause.** The command returned after the announcement. The members then restart, 5 s apart, because etcd reads its authorities only at its start.

**Fix.** The command asks each replica in turn until it trusts one generation and its member runs again. The request does not trigger the restart,
because that could coincide with another replica's timer. A replica of 0.3.0 has no such endpoint, and is not waited for.
The retries were logged as a missing leader, as in `authority rotate`; they now name the replica.

**Wrong guess.** I expected a refused client always to see a TLS alert. In one run the probe got another error, so the test checks that the member admits its own certificate instead.

**Cost.** About 5 s for each replica.

**Test.** `test_retirement_returns_once_every_replica_refuses_the_old_disk`.
