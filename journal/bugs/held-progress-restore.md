# Held progress was added to a round that had repeated it

**Found by** independent tests of the loops and of the connectors, by a model. With master weights, DeepSpeed or a trained copy, four held
rounds committed 5.0 times one round's change. The same code lost the progress in jobs of one or two steps, under FSDP2, after steps that
`GradScaler` skipped and under a learning rate finder, and made `backward` raise in a loop with two optimizers.

**Cause.** `DeferredProgress` wrote all blocks after the first step of an optimizer that had one of the module's own parameters. Without such a
step, `submit` added the progress to whatever the module held. A test of distances, made after a step and against the unrounded version,
mistook that step for the program's own checkpoint.

**Fix.** `StepTracker` maps each optimizer to the parameters that it trains, through master weights too. Each parameter gets its progress
just **before** its optimizer's step, on every rank. It gets it again if it equals the version at one of an optimizer's first two steps, or after
a tracked write. `submit` and a limit restore the rest, but never onto a changed tensor.

| Option | Result of reading the code |
|---|---|
| After the step, by tensor | Master weights have the step and the module does not, so the write would erase that step. |
| At the load | The round could no longer evaluate the version. |
| Equality with the saved values instead of distances | A checkpoint from one step earlier would be added to the progress. Before the step, an untouched tensor has distance 0, so the distance test is kept. |
| Only the optimizer's parameters | An averaged teacher changes after the step, and would lose its progress. Parameters without `requires_grad` go with the first step. |

A later test showed that pruning before the first step passed the distance test, because the pruned elements dominate both distances: 1 of 3 steps
counted. Now an element that still equals the version always gets its progress, and only the others are compared.

A repeated edit of the trained elements, such as a normalization, still passed for a checkpoint, and their progress was dropped without a warning. The two need not
be told apart: the progress contains both a repeated edit and an older checkpoint, so it now replaces them. Newly pruned elements, and those without progress, keep the program's value. A change of over
twice the progress's norm is kept instead, because it may be a whole round of hand-written steps. Both cases log a warning. A digest of each round's starting
values would identify an exact repetition, but not a normalization with dropout or on another device, and it needs a stored field.

A trained copy still cannot get the progress: by value it is indistinguishable from a personalized model, which must not.

With `LBFGS`, the results differ from those of 0.3.0, which added the progress after a step from the version. Now the closure already sees the
progress, and three held rounds equal uninterrupted training bit for bit.

**Tests.** `tests/torch_adapter/test_held_progress.py`, and `test_limit_after_skipped_steps_keeps_the_held_progress`. An older test expected
hand-written steps without `step_count` to be added to the progress, which is this bug; it now expects the replacement.

## A further independent test, by a model

| Find | Cause and fix | Test |
|---|---|---|
| `torch.nn.utils.prune` inside a round dropped the progress, which 0.3.0 kept | It renames the parameter. A path that has disappeared is now found again by identity. | `test_each_held_round_counts_once[prune]` |
| A reload through `.data` after three trial steps dropped it silently | Version counters miss that write. Each step now also reads one element of each restored block. | `test_each_held_round_counts_once[data]` |
| `backward` raised if a parameter was frozen only for another optimizer's step | It is taken for a teacher. Waiting for its own optimizer lost the progress of an encoder that was frozen for a whole round and then pruned, so that fix was undone. It now waits for one step, and only if its use count shows that a graph holds it. | `test_each_held_round_counts_once[toggle]` |
| A held adapter that was merged and zeroed got its progress again: 12 steps for 8 | Its zeros passed for a reload. A reload now also requires that the frozen parameters, and the block's parameters without progress, equal the version. They are read only after such a reset. | `test_held_adapter_counts_once_after_a_merge` |
| After a validation with a merged adapter, a reload dropped the progress | The base's rounding errors passed for a merge, in that rule. They are now ignored. | `test_held_adapter_returns_after_a_validation_and_a_reload` |
| So did a reload beside a momentum encoder | Its update precedes the step, and passed for a merge. Frozen parameters that were edited before the first restore now have a digest. | `test_held_student_returns_after_a_reload_beside_a_momentum_encoder` |
| The reload of a pruned copy dropped the progress | It does not equal the version. The loop now keeps a digest of each edited tensor that it writes. | `test_progress_returns_after_a_reload_of_a_pruned_copy` |
| SIGTERM between pruning and the first step replaced it | The exit took the pruning for unobserved training. It now uses the rule of the first step, and so does `submit` after pruning alone. | `test_progress_outlasts_an_edit_without_a_step` |
| An update below `min_example_count` dropped all kept blocks of a continuous job | It counted as refused, although it never left. It now counts as held. | `test_update_with_too_few_examples_keeps_held_progress` |
| A float32 job sent a 16-bit job's rounding if the version had changed | The saved snapshot was the unrounded base. It is now rounded like the values. | `test_rounding_of_a_16_bit_job_is_not_carried_to_another_version` |

## A reload of part of a block

It lost that part's progress silently. Restoring each tensor that equals the version would count an adapter twice after a merge, which gives it the same
values. But a merge also changes its base between two steps. So in a round with held progress, `ReloadLog` samples every parameter around each step. A tensor gets
its progress again only if no parameter was edited between steps, other than by such a reload. One edit disables this for the round, because an adapter
that was merged earlier may be reset again. Every other reset logs a warning. For 96 tensors, both samples take 0.42 to 0.46 ms of CPU time.

The tests are `test_reloaded_head_keeps_its_held_progress` and `test_adapter_of_a_trained_base_counts_once`.

**Still open.** A reload beside another edit has the values of a merge. On several ranks, a reload after an optimizer's first two steps is seen only by the
first rank. A collective in every step would block ranks with uneven inputs, and shards would not agree by value. Neither was built.

**False warnings.** An independent test, by a model, found that a reset of some rows after each step logged lost progress at each step, if those rows covered the sample.
The whole tensor is now compared first. On several ranks, where no restore follows, the warning remained once in each round, until the step's start got that comparison too. The sampler also raised for lazy parameters, which it now skips.
Under FSDP2, that comparison at first read the stale host copy, as another test by a model found: a reload lost its held progress without the warning, and after SIGTERM the next job
subtracted half of that progress. It now reads the first shard. A tensor that was edited before its restore has only a digest of the whole, so there the sample decides.
Tests: `test_reset_of_some_rows_after_each_step_logs_no_lost_progress`, and `tests/torch_adapter/test_rank_resets.py`.
