# A job or a dashboard was locked out by another process's refresh

Found by an independent test of membership, by a model.

**Symptom.** After `site refresh` in a second process and `authority retire`, every call of a running job failed with `unknown ca`. It also kept old addresses, and waited
an hour to complete the other process's interrupted renewal. The dashboard never recovered.

**Cause.** The files were read again only after a `forbidden` reply or hourly, and `connection.json` never. A failed handshake has no reply.

**Fix.** `watch_directory` reads the three files every 2 s, for every session and the dashboard, and wakes the renewer for a pending key.

**Rejected.** A reload on each outage of the leader's client misses the dashboard, transfers, and calls to one replica.

**Tests.** `tests/operations/test_shared_directory.py`.
