# Silent replicas stalled a call for over a minute

**Found by** an independent test of the storage under faults, by a model.

**Symptom.** With the leader and a follower paused, some fetches took 86 s. With one silent replica, a third of the
frozen tensors waited 10 s each.

**Cause.** Two silent servers look like a connection limit. The only slot then went to a connection attempt with a long
poll's timeout. And each frozen tensor had a new downloader, which had forgotten the failures.

**Fix.** Under a limit, a connection attempt ends after three stall times, about 9 s. Without one it keeps the request's
timeout, which an overloaded leader needs. The frozen base's reader has one downloader.

**Cost.** Under a limit, a handshake that takes longer is retried.

**Test.** `tests/transport/test_connection_limit.py`, `tests/cluster/test_named_fetches.py`.
