# The leader stored a caller's site record

**Found by** an independent test of membership, by a model.

**Symptom.** A named operator revoked replicas and other operators by adding a site in the state `revoked` with their
credential IDs. A new invitation ended a quarantine. A certificate whose record a restore had lost still read chunks and
could accept a loss, and a suspended leader told each site the name of the site that had exposed it.

**Cause.** `add_sites` stored the request's record, and a revoked record revokes its ID. Only the coordinator's routes
looked up a named operator's record.

**Fix.** The leader builds the record from an invitation's fields, keeps the quarantine, and refuses the state `revoked`
and an ID that a site or an operator has. Named operators may neither add sites, which no command of theirs could
complete, nor accept a loss, which a replica without a state cannot check against the records. A replica checks the
record on all of its routes; a follower's refusal is retryable, because its state lags. The handlers for enrollment,
renewal, adoption, leases, charges and workers already take the name and the ID from the certificate.

**Cost.** `version accept-loss` needs the directory from `init`. Reads of chunks needed
[a second fix](lost-registration-reads.md).

**Test.** `tests/operations/test_named_operators.py`, and `test_old_disk_does_not_undo_another_operators_revocation`.
