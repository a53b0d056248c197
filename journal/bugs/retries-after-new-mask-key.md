# Retries after a new mask key missed their round

**Found by** an independent test, by a model.

**Symptom.** Two sites repeated a job whose update the open round had accepted under the old key, and two others submitted for the first time. The retries blocked until the round closed.
Each pair was below K, so two rounds held the block, and no update had an effect.

**Cause.** The leader checked its accepted envelopes again only before the seal. Until then, the old updates counted as accepted, and their retries waited for their outcome.

**Fix.** The mask service has one key. So if the first and the last accepted envelope name different keys, the leader runs that check at once. It refuses the old updates, and voids their groups, as it would have before the seal.
Until a site submits under the new key, the retries still wait, as they do for any accepted update.

**A second case,** found by another model's test: if the leader was killed as the jobs repeated, some retries raised `WithdrawnUpdateError`. The resumed update had not yet been checked against the policy,
so the retry joined it, and shared its withdrawal. A masked submission now first waits for each resumed update whose key is no longer the pinned one.

**Cost.** Two lookups in each step of a masked round's scheduler, and one read of the policy for each resumed masked update in a submission.

**Test.** `tests/masks/test_new_key.py`.
