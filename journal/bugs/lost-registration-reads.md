# A certificate that a restore had lost still read chunks

**Found by** an independent test of membership, by a model.

**Symptom.** After a restore, a site that had been added after the backup read chunks from every node, and such a named operator from every worker.
The operator could not revoke that site, because the cluster no longer knew it.

**Cause.** A read of chunks checked only the revocations, and only the leader knew the registered credentials.

**Fix.** After a restore or an accepted loss, a node serves chunks only to registered credentials. A replica reads the site's record from etcd, once,
and serves no named operator before it has read the state. The leader sends each upgraded worker the list until the worker reports its ID.
The refusal is retryable, because a node may not know a new credential yet. Revoking such certificates instead was rejected on paper: without a survivor, nothing has their IDs.

**What it missed.** An independent test of this fix, by a model, restarted a worker while no replica led. It served trained weights to a lost or revoked named operator, as 0.4.0 did:
it took a missing list for an empty one, and only sites needed a list that is at most 30 s old. Now every node requires that of each named operator that reads chunks, which also covers a node that is cut off.
Requiring it on every route was rejected on paper, because an operator needs the status of a cluster without a majority. Sites' reads are unchanged.

**Cost.** A named operator reads no chunk from a node that has had no contact with a majority for 30 s; the directory from `init` still does. After a loss, one read of etcd for each site at each replica, and 35 bytes for each site to each worker after a change of the registry.

**Test.** `tests/control/test_lost_readers.py`.
