# Private buffers that were edited between two jobs were replaced silently

**Found by** a review of [the rule for edited parameters](bug-displaced-private-blocks.md), by a model. Statistics that a program recalibrated between two loops were replaced by the file's, without a warning or a copy.

**Cause.** Only parameters were compared with the file, because any forward pass in training mode changes buffers.

**Fix.** The parameters and the objects' identity still decide whether the module descends from the file. If it does, a differing buffer now goes to the conflict file like a differing parameter.
The file's name covers the buffers, so a second edit gets its own. The objects of a block without trainable parameters are remembered too.

**Rejected by reasoning.** `num_batches_tracked` cannot tell an evaluation in training mode from a recalibration, since both are forward passes.

**Still open.** In another module, a block whose parameters have their initial values, or that has none, looks like a new one with random buffers. Its buffers are replaced silently.

**Cost.** An evaluation in training mode between two jobs leaves one file and one warning. So can a checkpoint with one FSDP2 rank's own statistics.

**Test.** `test_buffer_edit_between_two_jobs_goes_to_a_conflict_file` in `tests/torch_adapter/test_replaced_training.py`.
