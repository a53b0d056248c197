# Prodigy's copy of the initial weights did not move with a load

**Found by** an independent test of the trainers' integration, by a model. After a peer's change of 0.01, the site's next
update was 0.504 instead of 0.011.

**Cause.** `prodigyopt` stores `p0` flattened, sliced by `slice_p`, or as a scalar for zero weights. Only state of the
parameter's shape was found, so other sites' training counted as this site's distance.

**Fix.** A copy has a stride, and the scalar is expanded to zeros. Refusing the scalar would have refused every model with
a zero bias. A `p0` of any other shape is refused before the load.

**Test.** `test_prodigy_keeps_its_distance_from_the_initial_weights` in `tests/torch_adapter/test_weight_copies.py`.

**Regression.** A later independent test, by a model, found that this refused `prodigy-plus-schedule-free`, which slices `p0`
without a `slice_p` key. The stride is now read from its `get_sliced_tensor`. Its `p0` is in bfloat16, so each shift is rounded.

**Second regression.** The same test found that moving `p0` tripled the step size in a held round (0.021 to 0.066). The round's first gradient is taken at the version, and
was multiplied by the distance that includes the held progress. For that one step, `DistanceCorrection` removes the progress from the distance.

Its test is `test_held_rounds_do_not_raise_the_step_size_of_prodigy`.
