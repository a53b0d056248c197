# With several private blocks, a killed job's checkpoint was often not recognized

**Found by** an independent test of the private blocks, by a model.

**How it showed.** A job with two private blocks was killed, and the next one started from its checkpoint. In 2 of 4 runs, the older `private.safetensors` replaced it, and the checkpoint went to a conflict file.
With the same `PYTHONHASHSEED` in both jobs, it was kept. Release 0.4.0 has the bug too.

**Cause.** `ModelBinding` listed the private tensors in the order of a set of block names, which differs between processes. A step's fingerprint depends on that order.

**Fix.** The blocks are sorted. The fingerprints of one block are unchanged.

**Open.** Another independent test, by a model, found two cases in which the checkpoint still goes to a conflict file. No fix was attempted; both are cases of `test_unsaved_step_is_recognized_in_another_list_of_tensors`.

- A regression: with a fixed hash seed, the fingerprints of 0.4.0 matched after an upgrade, and now match only if their order was sorted. The fix stays, because the old bug needed only plain use. The changelog has the upgrade step.
- As in 0.4.0, a module that has gained a private block since the kill has another fingerprint.

**Cost.** One sort of the block names for each binding; it was not timed.

**Test.** `test_order_of_private_tensors_is_the_same_in_every_process`.
