# Five faults of the operator's commands

Suspected by an independent test of membership, by a model. Each test failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restore, a roster would invite a site that was added and revoked after the backup. | The replay revoked only the names that the backup has. | It stores a revoked record for the others. | `tests/control/test_restore.py` |
| A token that could not be written left the rest of its batch invited, and a roster then skips them. | A batch is registered before its tokens exist. | The error names those sites and the command. Writing tokens first would replace a valid token with one that may never be registered. | `tests/operations/test_operator_input.py` |
| `node add-worker` and `node reissue --host` accepted a port of an etcd member. | Only the first port of each node was compared. | All three ports of a replica are. | `tests/operations/test_node_addresses.py` |
| `blockfed gateway` kept a route to a revoked worker. | It listed every directory in `nodes/`. | It omits revoked ones, and `reissue` says when the route is missing. | The same |
| `init` failed on a link to an empty directory. | A rename cannot replace a link. | The link is resolved first. | The same |
