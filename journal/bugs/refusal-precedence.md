# A refusal could name a reason of lower precedence

**Found by** a reading of the source, by a model. `block_not_permitted` or `invalid_example_count` was named before two
kinds of `schema_mismatch`.

**Cause.** The checks ran in the order in which they were written.

**Fix.** The refusal is selected by its reason's precedence.

**Test.** `tests/cluster/test_bad_input.py`: `test_schema_mismatch_precedes_permissions_and_counts`.
