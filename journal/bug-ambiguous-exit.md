# `AmbiguousTrainingError` at a continuous job's end dropped every block's steps

**Found by** an independent test of the fix for [unknown ranks](bug-loop-on-one-rank.md), by a model. A DDP job whose SIGTERM handler called `destroy_process_group` committed nothing, if only rank 1 had a modality.

**Causes.** The exit looked up the store of the ranks' records through the destroyed group, so rank 1 was unknown. The resulting error then ended the exit's update before any save.
In one process too, that error dropped the steps at an exit, at the block's end, and if a snapshot's error left the block.

**Fix.** `RecordStore` keeps the store until the loop ends, so that job commits both encoders. If the last update is still ambiguous, the exit writes those blocks to `unsubmitted.safetensors` and sends the others.
A new block that shares a modality or label with an ambiguous one goes to the file too, because the count 0 would omit it. The block's end raises after that.

**Regression.** An independent test of this fix, by a model, found that an ambiguous slide also omitted the report encoder, through a fusion block of both.
A block's modalities now count only if no other ambiguous block has a proper subset of them. If the fusion block alone is ambiguous, all of them still count.

**Unchanged.** With `join_federation` on rank 0 alone, `submit` still raises, and leaving the loop writes every trained block to that file. Committing them would need the guess that was deleted.
While an update is pending, an exit carries the other blocks and drops an ambiguous block's steps since the snapshot, with a warning: a file would contain the pending update too.

**Cost.** None for a step. The site has sent an update from the file's base, so the file preserves the values, but cannot count beside that update.

**Tests.** `tests/torch_adapter/test_ambiguous_exit.py` and `test_data_of_another_rank_is_declared_after_destroy_process_group`.
