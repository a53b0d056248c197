# A certificate that a restore had lost still read chunks

**Found by** an independent test of membership, by a model.

**Symptom.** After a restore, a site that had been added after the backup read chunks from every node, and such a named operator from every worker.
The operator could not revoke that site, because the cluster no longer knew it.

**Cause.** A read of chunks checked only the revocations, and only the leader knew the registered credentials.

**Fix.** After a restore or an accepted loss, a node serves chunks only to registered credentials. A replica reads the site's record from etcd, once,
and serves no named operator before it has read the state. The leader sends each upgraded worker the list until the worker reports its ID.
The refusal is retryable, because a node may not know a new credential yet. Revoking such certificates instead was rejected on paper: without a survivor, nothing has their IDs.

**Cost.** None in a cluster that has lost nothing. Otherwise one read of etcd for each site at each replica, and 35 bytes for each site to each worker after a change of the registry.

**Test.** `tests/control/test_lost_readers.py`.
