# `model extend` refused an upgraded federation

Found by an independent test of recovery and upgrades, by a model.

**Symptom.** A federation from 0.1.0 with a token table, or from 0.2.0 with a table of under 256 rows, could not gain a
block: "tensor ... changes its kind".

**Cause.** The kinds of existing tensors were derived again with the current release's rules, and compared with the stored ones.

**Fix.** An existing tensor keeps its stored kind. Its block, shape and dtype are still compared, and so is a kind that `[model]` sets.

**Wrong guess.** That the kind never needs comparing. An independent test of this fix, by a model, listed an existing table in
`model.lookup_tables`: the command succeeded, and the table was still published. `test_listing_an_existing_tensor_as_a_table_is_refused` shows that.

**Test.** `tests/model/test_extension.py`: `test_tensor_keeps_the_kind_that_an_earlier_release_gave_it`.
