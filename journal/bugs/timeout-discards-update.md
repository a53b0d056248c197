# A timeout deleted an encoded update

**Found by** an independent test of the client, by a model.

**Symptom.** With several upload encodings, `submit_update` timed out in an outage, and the update was never sent.

**Cause.** The timeout cancelled the choice of the encoding, and the clean-up deleted the draft. The same held for every
later step before the outbox.

**Fix.** Once a draft is encoded, a task that the caller's timeout does not cancel stores it. A timeout ends only the
choice, and the draft keeps its first encoding, because the caller's tensors may have changed.

**Cost.** A timeout can return up to 1 s later, so that `pending_submissions` lists the update.

**Test.** `tests/cluster/test_retries_and_timeouts.py`.
