# Requests had what the policy withholds

**Found by** an independent test of membership, by a model.

**Symptom.** With `allowed_telemetry = []`, requests had the upload rate. A metric that the policy forbade during an
outage was sent afterwards.

**Cause.** The rate was a field for admission, and `LeaderClient.call` retried without the policy.

**Fix.** `call` authorizes each attempt. The rate needs `link_rate`.

**Test.** `tests/control/test_update_delivery.py`: `test_policy_withholds_the_upload_rate` and
`test_policy_change_during_an_outage_applies`.
