# A flipped bit in the ledger refunded the budget

**Found by** an independent test of differential privacy, by a model. One bit changed a noise multiplier from 1.9 to 5.9, and
the site published 18 of 10 planned steps. `--create` also failed on a ledger that was no valid JSON.

**Cause.** The file had no checksum, and `--create` tested only whether it existed.

**Fix.** Each charge's existing `tag` field holds a checksum in the file, so release 0.3.0 still reads it. An HMAC would have
made the loss of `budget.key` damage the ledger. `--create` renames a damaged ledger, and then proceeds as for a missing one.
A file of release 0.3.0 gets its checksums at the next write.

**Test.** `test_damaged_ledger_refunds_nothing_and_can_be_created_again` in `tests/privacy/test_dp_trainer.py`.
