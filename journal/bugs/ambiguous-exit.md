# `AmbiguousTrainingError` at a continuous job's end dropped every block's steps

**Found by** an independent test of the fix for [unknown ranks](loop-on-one-rank.md), by a model. A DDP job whose SIGTERM handler called `destroy_process_group` committed nothing, if only rank 1 had a modality.

**Causes.** The exit looked up the store of the ranks' records through the destroyed group, so rank 1 was unknown. The resulting error then ended the exit's update before any save.
In one process too, that error dropped the steps at an exit, at the block's end, and if a snapshot's error left the block.

**Fix.** `RecordStore` keeps the store until the loop ends, so that job commits both encoders. If the last update is still ambiguous, the exit writes those blocks to `unsubmitted.safetensors` and sends the others.
A new block that shares a modality or label with an ambiguous one goes to the file too, because the count 0 would omit it. The block's end raises after that.

**Regression.** An independent test of this fix, by a model, found that an ambiguous slide also omitted the report encoder, through a fusion block of both.
The first correction sent the fusion block's other modalities whenever one encoder was ambiguous too. That was a guess: a further independent test, by a model, had a second placeholder
that nothing detected, and its encoder was committed. A modality is now sent only on evidence: each of its trainable blocks read data or activations in a recorded call, one read data, and none is ambiguous.
In compiled code, the other encoders therefore go to the file too.

**Beside a pending update,** an exit or a merge dropped the ambiguous block's steps, and carried a fusion block that had trained on its placeholder. Both now use the same rule and file, with the base's values from its stored copy.
The earlier objection, that the file would contain the pending update, was wrong: the other blocks get the base's values, and a site counts once from each base.

**Unchanged.** With `join_federation` on rank 0 alone, `submit` still raises, and leaving the loop writes every trained block to that file. Committing them would need the guess that was deleted.
A block of an earlier job's pending update is not written, because its values continue from an older base.

**Cost.** None for a step. The write holds one more copy of the shared blocks. The site has sent an update from the file's base, so the file preserves the values, but cannot count beside that update.

**Tests.** `tests/torch_adapter/test_ambiguous_exit.py` and `test_data_of_another_rank_is_declared_after_destroy_process_group`.
