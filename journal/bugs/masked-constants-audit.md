# One masked update broke `audit contributions`

**Found by** an independent test of secure aggregation, by a model. The command raised `KeyError` for every range with
that version.

**Cause.** A masked block of constants has no section, and so no applied weight.

**Fix.** The audit gives it a share of 0, which also reads the existing ledgers.

**Test.** `tests/control/test_audit.py`.
