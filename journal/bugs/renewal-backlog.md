# The renewals of 400 sites stalled after `authority rotate`

Found by an independent test with 400 real clients, by a model. Release 0.3.0 has it too.

**Symptom.** With 30 ms added to each fsync of the replicas, about 60 sites renewed, and then none for a minute or more. The others could neither fetch
nor submit, so rounds fell from 400 updates to 99, and `round pause` took 17 s or timed out.

**Cause.** Each renewal is one write, and a request stayed in the leader's queue after its caller's timeout of 8 s. Each retry added another, until every reply
went to a closed connection. The queue reached 2,773 entries.

**Fix.** Sites' renewals and reports of adoption wait in their own queue, which a disconnected caller leaves. Only one at a time is ahead of other requests.
The retry of a stored renewal does not queue.

**Insufficient.** The last change alone left a queue of 1,800, and a `round pause` of 15 s.

**Result.** In one run of the same case, at a load average of about 200, 398 sites had renewed after 123 s, at a steady rate. Each round after the rotation had 400 updates,
and `round pause` then took 1 s.

**A regression,** found by an independent test of that fix, by a model. `site revoke` now overtook a queued renewal, which was then logged and signed.
The site stayed refused. The write now checks the enrollment again.

**Tests.** `tests/coordinator/test_renewal_backlog.py`.

**The same test's other runs** had 400 clients behind HAProxy, three or five replicas, and 19 faults, with and without secure aggregation. All 54 versions
equaled their recomputation from the 14,451 recorded updates. They had no partitions, and a small model.

**Ruled out by reading:** `authority retire` overtaking a queued renewal. It refuses until each site has reported the new generation, and a site reports it only after its renewal.
