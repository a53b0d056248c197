# Sites sent their updates to a revoked worker key

Found by an independent test of membership, by a model.

**Symptom.** After `node revoke` and `node reissue`, a server on the site's path presented the old key, and received that worker's share of an update.

**Cause.** Only servers checked revocations. A client checked the node's name, which a reissue keeps. The leader and the workers did the same.

**Fix.** `HttpNetwork` checks the server's credential ID before each request, so a pooled connection is covered too. A node
uses the check that it applies to its callers. Sites and operators learn the revoked nodes' IDs from each reply that can name a
worker, so the list is never older than the routing.

**Rejected.**
- A credential ID in `Routing`: it is also part of a request, which 0.3.0 would refuse.
- Sending the whole list: it has a key for each site's renewal, so it can have thousands of entries.
- Storing the list at the site: only a replica is called before the first reply, and a replica's directory holds the signing key, so only a rotation remedies its theft.

**Limit.** Sites with 0.3.0 or earlier ignore the list.

**Tests.** `tests/operations/test_revoked_servers.py`.
