# Requests had what the policy withholds

**Found by** an independent test of membership, by a model.

**Symptom.** With `allowed_telemetry = []`, requests had the upload rate. A metric that the policy forbade during an
outage was sent afterwards.

**Cause.** The rate was a field for admission, and `LeaderClient.call` retried without the policy.

**Fix.** `call` authorizes each attempt. The rate needs `link_rate`.

**Test.** `tests/control/test_update_delivery.py`: `test_policy_withholds_the_upload_rate` and
`test_policy_change_during_an_outage_applies`.

**The privacy budget.** A review of the documents, by a model, found that epsilon follows from the charges that the servers
store, whatever `allowed_telemetry` says. Not sending them would let a restored site spend its budget twice. So the site adds
a keyed pad to the bit patterns of the noise multiplier and the sample rate. The results are valid floats, which servers of any release
store, and a multiplier below 2^-64 marks them. With a huge one instead, an import by 0.3.0 refunded the budget. Step counts stay readable, because the servers merge by them, and updates
declare them anyway. Without the key, such charges cannot be imported. Tests: `test_withheld_budget_is_encrypted_and_still_recovered`
and `test_encrypted_charges_are_not_imported_with_another_key`.

**Charges that 0.3.0 has imported.** An independent test, by a model, found that no release could use that ledger. The import keeps only each job's ID, mechanism and
count, and replaces the cluster's tags, and a decryption with another key gives a valid but false mechanism. So a new job's ID is now 40 random bits and a 24-bit MAC of
those and the mechanism, which verifies a decryption. An ID that the ledger has is drawn again. An extra job as a key check was rejected by reasoning: 0.3.0 would merge it into an
intact ledger, and stop. The error remains without the key, and for a job that 0.3.0 started but only a later release sent.
Test: `test_charges_that_release_030_has_imported_are_decrypted` and the one before it.
