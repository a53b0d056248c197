# A site resumed the fault that had held its block

**Found by** a rerun of an earlier test of the site, by a model, as a regression since the guard holds a block instead of refusing an accepted update.

**Symptom.** An update of 10,000 ordinary steps held its block as `outlier`. The next job resumed those values, and its update was refused.

**Cause.** The outcome listed the block as held, and a loop offers a held block's progress again.

**Fix.** The outcome has `outlier_blocks`, the held blocks that this update caused. A loop drops their progress with a warning, as after a refusal.
A client that receives such an outcome records it like a refusal, because the job may be another process.

**Cost.** A site that holds a first round with its example count loses that round's training too.

**Test.** `tests/torch_adapter/test_outlier_progress.py`.
