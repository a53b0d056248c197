# A retry raises between a new mask key and the site's set-up

**Found by** an independent test of the core, by a model: 13 times in one run under load. It is **open**, and no fix was attempted.

**How it showed.** An update is committed, the mask service gets a new key, and the site repeats the submission before `mask-setup --replace`.
It gets `PolicyError`, or `ConfigurationError` if it is not registered yet. `docs/client.md` promises the first outcome. Nothing is lost or counted twice, and the retry works after the set-up.

**Cause.** `UpdateMask` checks the key and the registration before the update has an ID, so nothing looks up the outcome.

**Lead.** Look up [updates with the same arguments](retry-after-policy-change.md) before that check.

**Test.** `tests/masks/test_new_key.py` has a strict expected failure.
