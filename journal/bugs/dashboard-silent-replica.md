# A silent replica made the dashboard report a false outage

Found by an independent test of the dashboard in a browser, by a model.

**Symptom.** With the first replica paused, the page said that no leader answers for as long as the pause lasted. With both followers paused, it showed "All up" for 22 s.

**Cause.** The serving replica searched for the leader from the first address, and cancelled the search after 3 s, before the 8 s after which it would have left a silent replica.
The forwarder also asked the replicas in turn.

**Fix.** The serving replica calls the leader that etcd names. The forwarder asks the other replicas after 1.5 s, takes the first view with a leader, and waits at most 2 s for one after a view without.

**Rejected.** Asking all replicas at once triples the leader's work for every refresh.

**Tests.** `test_page_stays_live_while_any_one_replica_is_silent` in `tests/dashboard/test_states.py`, and `tests/dashboard/test_forwarder.py`.
