# A repeated extension reported another attempt's commit

**Symptom.** With the only worker paused, `model extend` with the value 1 timed out. A second run with the value 2 reported success, and the version had 1.

**Cause.** The leader keeps a request after its command has ended, and recognized a retry by the schema alone.

**Fix.** A retry must also have the committed manifest's chunk digests, and the settings of the ledger's last `model extend`. Otherwise the error names the version.
Both are already stored, so the check survives a failover and needs no new field.

**Not built.** Letting a later request replace the pending one: the first may already be in its vote, so the comparison would still be needed.
A random ID for each run would make an identical second run fail.

**Test.** `tests/control/test_extension_retry.py`.
