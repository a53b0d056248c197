# The next job, or an evaluator, destroyed the saved progress

**Found by** independent tests of the site, by a model. 50 saved steps were lost to a job that raised `PolicyError`, could not write its outbox or
trained only other blocks, and to a job that started beside an evaluator or after a failed Hugging Face run.

**Cause.** The file was deleted before the update was encoded, was locked by any reader, and was replaced by any writer.

**Fix.** `OutboxWrite` deletes the file after the outbox has the update. Deleting later is not enough: after SIGKILL in between, carried steps would count
twice. So it first rewrites them as kept blocks, which apply only while the block's parameters are unchanged. Blocks without a count stay in the file, marked as omitted.
`join_federation` claims the file at its first step. A job without a claim writes another file. A new loop ends a Hugging Face run whose thread has left `Trainer`.
A next job now also warns when other sites have changed a block that is known to have been held.

**Tests.** `tests/torch_adapter/test_saved_progress.py`, including SIGKILL on both sides of the outbox write.
