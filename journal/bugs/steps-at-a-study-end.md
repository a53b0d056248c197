# Steps at a study's end were halved, or saved although it was finished

**Found by** independent tests of the PyTorch adapter, by a model.

| Symptom | Cause | Fix | Test in `tests/torch_adapter/` |
|---|---|---|---|
| After `study resume`, the steps that the end had refused in `submit` or at an exit resumed at half of their size. | They were recorded as late steps, and the final version has another number. | They are recorded as kept too, with the block's digest. An unchanged block resumes whole, and a changed one still at half. | `test_replaced_training.py` |
| Each start of a `join_continuously` job at a finished study added two steps to `private.safetensors`. | A program that ignores `is_finished` trains until its second `finish_step`. | Such a job saves no private block after its first `finish_step`. | `test_study_end.py` |

**A regression.** An independent test of that fix, by a model, suspected that the next job made those steps held ones. A test confirmed it: if that job was interrupted and other sites then changed the block, they were dropped.
Such a block now stays both kept and trained until an update offers it. Test: `test_steps_that_the_study_end_refuses_outlast_an_interrupted_job`.

**Rejected by reasoning.** Recording the refused steps only as kept would drop them from every block that the final version changes. Masking the optimizer, as the trainers' callbacks do,
misses master weights, and would stop a deliberate fine-tuning of the private blocks on the final version, which calls no `finish_step`.

**Cost.** None in a step. The file's format is unchanged. The module itself keeps those two steps.
