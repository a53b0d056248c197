# A flipped bit in an outbox record changed the weight

**Found by** an independent test of the client, by a model.

**Symptom.** A count of 100 became 900, and was committed so.

**Cause.** Only the chunks had checksums.

**Fix.** The record has a digest of its other fields. A record that lacks it, from an earlier release, is read as
before.

**Test.** `tests/control/test_update_delivery.py`: `test_corrupt_record_is_not_sent`.
