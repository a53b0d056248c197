# Training was left out of updates and files

**Found by** independent tests of the loops, the site and differential privacy, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| 8 instead of 198 steps before the limit, after a job of the other loop | The loops stored an offered update's examples in different fields | Both use `KeptBlocks.build_progress` and `Resumption` |
| A block whose count became positive lost 50 steps | It was in no snapshot | The snapshot has every permitted block |
| The steps that spent the privacy budget were never sent | The loop ended before it resumed anything | It yields rounds while it has progress |
| `break` after `load_state_dict(assign=True)` saved nothing | The exit compared the replaced tensors | It binds the module again |
| A job of 1 step overwrote an unsubmitted round of 50 | One file name | Three earlier files remain, chosen by their steps |

**Tests.** `test_counted_examples_do_not_limit_*`, `test_block_that_gets_a_count_after_the_snapshot_is_carried`,
`test_replaced_parameters_and_earlier_rounds_are_saved_as_unsubmitted` and `test_steps_that_spent_the_budget_are_offered`.
