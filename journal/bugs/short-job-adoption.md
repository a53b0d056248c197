# A short job exited before it had adopted a new authority

Found by an independent test of membership, by a model, which failed once in two runs on a loaded machine. That run's output was not kept.

**Symptom.** After a rotation, `blockfed fetch` succeeded but its site stayed on the list of `authority status`, so `retire` had to wait. With the etcd members paused for 0.6 s at
a time, that happened to 3 of 3 sites, and two were left in the middle of a renewal. Without the pauses it happened to none of 3.

**Cause.** The adoption runs in the background, takes three requests and several etcd writes, and `close` cancelled it after 2 s.

**Fix.** `close` waits for up to 30 s while no request has failed. In an outage, or while a new address is probed, it still gives up after 2 s; a silent leader counts as failed after 8 s.

**Regression.** An independent test, by a model, paused the leader during an adoption: `close(timeout=1)` and `close(persist=False)` took 6 to 8 s. The timeout now
also ends this wait, and `persist=False` waits for 2 s.

**Rejected.** A longer fixed wait would delay every exit in an outage, and every command of a site whose firewall drops a new address.

**Tests.** `tests/operations/test_shared_directory.py`.
