# Private buffers that were edited between two jobs were replaced silently

**Found by** a review of [the rule for edited parameters](displaced-private-blocks.md), by a model. Statistics that a program recalibrated between two loops were replaced by the file's, without a warning or a copy.

**Cause.** Only parameters were compared with the file, because any forward pass in training mode changes buffers.

**Fix.** The parameters and the objects' identity still decide whether the module descends from the file. If it does, a differing buffer now goes to the conflict file like a differing parameter.
The file's name covers the buffers, so a second edit gets its own. The objects of a block without trainable parameters are remembered too.

**A regression.** An independent test, by a model, resumed four jobs from `torch.distributed.checkpoint`, and got three conflict files, under DDP and FSDP2. That checkpoint has some rank's own statistics,
and the file has rank 0's or their mean. In a job with several ranks, buffers alone now count only in the same module. Test: `tests/torch_adapter/test_resumed_rank_statistics.py`.

**Rejected by reasoning.** `num_batches_tracked` cannot tell an evaluation in training mode from a recalibration, since both are forward passes.

**Still open.** In another module, a block whose parameters have their initial values, or that has none, looks like a new one with random buffers. Its buffers are replaced silently.
So are those of another module with the file's parameters, in a job with several ranks. Telling those from a checkpoint would need every rank's checksums in the file.

**Cost.** An evaluation in training mode between two jobs leaves one file and one warning.

**Test.** `test_buffer_edit_between_two_jobs_goes_to_a_conflict_file` in `tests/torch_adapter/test_replaced_training.py`.
