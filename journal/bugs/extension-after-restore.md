# An extension after a restore stopped the sites

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A restore lost an extension, and `model extend` appended its block again with another shape. Every site that had fetched the first one ended with `SchemaChangeError`, and the block could not be removed.

**Cause.** Sites pin each extension on purpose, but nothing at the operator knew of the lost one.

**Fix.** `model extend` records the extensions in the operator's directory, and applies the sites' own comparison to them before it sends anything.

**A regression of that fix,** found by another model's test: once another directory had appended a conflicting block, the check refused every later extension. It now ignores the blocks that conflict in the running model.

**Still open.** It knows only those that the federation had at a successful `model extend` from that directory, with 0.4.1. After a restore, no server has any other.
Recording the extensions in every session was not tried: it would still miss a directory that ran no command between the extension and the loss. New names always work, so the runbook asks for those.

**Test.** `tests/control/test_extension_after_restore.py`.
