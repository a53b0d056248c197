# With several private blocks, a killed job's checkpoint was often not recognized

**Found by** an independent test of the private blocks, by a model.

**How it showed.** A job with two private blocks was killed, and the next one started from its checkpoint. In 2 of 4 runs, the older `private.safetensors` replaced it, and the checkpoint went to a conflict file.
With the same `PYTHONHASHSEED` in both jobs, it was kept. Release 0.4.0 has the bug too.

**Cause.** `ModelBinding` listed the private tensors in the order of a set of block names, which differs between processes. A step's fingerprint depends on that order.

**Fix.** The blocks are sorted. The fingerprints of one block are unchanged, and those that an older release wrote for several match as rarely as before.

**Cost.** One sort of the block names for each binding; it was not timed.

**Test.** `test_order_of_private_tensors_is_the_same_in_every_process`.
