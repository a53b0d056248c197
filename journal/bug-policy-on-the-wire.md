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
store, and a multiplier below 2^-64 marks them. With a huge one instead, an import by 0.3.0 refunded the budget. Such an import also replaces the tags, so a decryption could not be authenticated, and that ledger now raises an error. Step counts stay readable, because the servers merge by them, and updates
declare them anyway. Without the key, such charges cannot be imported. Tests: `test_withheld_budget_is_encrypted_and_still_recovered`
and `test_encrypted_charges_are_not_imported_with_another_key`.
