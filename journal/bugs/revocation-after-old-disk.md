# A revoked site was admitted for a second after a start from an old disk

Found by a review of the documented limits, by a model. It was shown on the replica's router, not on a running cluster.

**Cause.** A replica checked callers against its state alone, to which `revocations.json` is added only after the start.

**Fix.** It also checks them against the file as of its start.

**Limit.** Workers, and replicas without a current file, still learn of it from the state. A site needs a replica for any grant or manifest.

**Tests.** `tests/operations/test_stored_revocations.py`.
