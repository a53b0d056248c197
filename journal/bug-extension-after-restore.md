# An extension after a restore stopped the sites

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A restore lost an extension, and `model extend` appended its block again with another shape. Every site that had fetched the first one ended with `SchemaChangeError`, and the block could not be removed.

**Cause.** Sites pin each extension on purpose, but nothing at the operator knew of the lost one.

**Fix.** `model extend` records the extensions in the operator's directory, and applies the sites' own comparison to them before it sends anything.

**Limit.** It knows only those that the federation had at a successful `model extend` from that directory, with 0.4.1. After a restore, no server has any other.

**Test.** `tests/control/test_extension_after_restore.py`.
