# A roster was applied in part, and undid `site update`

Found by an independent test of membership, by a model.

**Symptom.** A fault after row 100 left 100 sites invited. A site with an expired token lost `--read-only`. The heading `Read only?` was ignored.

**Cause.** Only the leader validated names and capacity, one batch at a time. An expired invitation counted as no site.

**Fix.** `register_sites` validates every row against the registry before the first batch. A new token is made from the stored record. A near miss of
`read_only` is an error, rows with the state `revoked` are skipped, and the output directory is tested first.

**Limit.** An outage or a concurrent operator can still end a roster between batches. Applying it again completes it.

**Tests.** `tests/operations/test_operator_input.py`, `test_roster.py`.
