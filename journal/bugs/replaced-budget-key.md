# A replaced `budget.key` made the cluster's encrypted charges unreadable

**Found by** an independent test of the privacy ledger, by a model.

**Symptom.** One job ran with a new key. After the later loss of the ledger, `--import-charges` failed with each of the two keys.

**Cause.** The cluster keeps a job's first encrypted mechanism, with the newest tag, and the import required one key to verify both. It also stored nothing unless one key verified every job.

**Fix.** The job's ID authenticates its mechanism, and the import trusts the step count as it does without encryption. The ledger keeps the jobs that a key can decrypt, and the error names the next step.

**Cost.** The import runs once for each key.

**Test.** `test_encrypted_charges_of_two_keys_are_imported_with_each`.
