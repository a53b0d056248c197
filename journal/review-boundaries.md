# An independent review of the boundary rules

The review compared the adapter's tests with those of f8bb5e4, and followed up the limits that [held-blocks.md](held-blocks.md) had left.

## An exception saved a temporary edit of a private block

A generator sees the same `GeneratorExit` for `break` and for an exception, so `join_federation` saved the module as it was. An error
during a swap of averaged weights, or within an optimizer step, replaced the only copy of the private blocks.

| Option | Result |
|---|---|
| Read the caller's bytecode | Not built. It is a guess, and fails for `contextlib.closing`. |
| Verify only rounds that call `finish_step` | Not built. The simplest loop would keep the bug. |
| **Verify the private blocks at every exit** | Chosen. A mismatch goes to a conflict file, and no parameter is written. |

The cost: a permanent private edit, or a step without its `finish_step`, just before `break` is in that file too. So is the private
training of master weights or compiled steps that never reached a boundary. Private buffers return to the boundary's values, as in the continuous loop.

A first version saved them as they were, if all parameters matched. In 3 of 240 jobs with random faults, that stored the statistics of an unfinished step.

## Other findings

| Finding | Fix |
|---|---|
| Under FSDP2, only rank 0's shard was checked for edits. Another shard's edit of a limited block was undone without an error, and one of a schedule-free held block got the progress added. | Each rank has an `EditLog`. Their results travel with every gather, so the exit needs no collective of its own. |
| Under differential privacy, the periodic save found the guard by the module's first parameter. After `load_state_dict(assign=True)` it found none, and stored a step without noise. | It uses the session's guard. |
| `test_step_of_another_optimizer_is_neither_sent_nor_saved` had become weaker: it accepted any content from the first boundary, and no save was due at the plain step. | It checks that content, and a save is due at every boundary. |
| Three kinds of deleted tests had no successor with the new call: a permanent merge before SIGTERM in the continuous loop, a restored epoch before SIGTERM, and a partial reload of a held block before SIGTERM. | Added. All passed without a change of the code. |

## Mutations

Each of these 12 mutations failed the tests in the second column. The other pairs were only read.

| Mutation | Tests |
|---|---|
| The boundary always matches | `test_interruptions.py` |
| Its copy is not restored; an exception verifies no private block | `test_round_interruptions.py` |
| No error for an edit before the first step; none for a partial reload; only rank 0's edits of a held block count | `test_resume_progress.py` |
| `resume_progress` writes nothing | `test_program_edits.py` |
| No error for an edit beyond a limit | `test_excess_steps.py` |
| Only rank 0's edits of a limited block count | `test_limits.py` |
| A schedule-free optimizer is read in its current mode | `test_schedule_free.py` |
| The periodic save has no guard; it finds the guard by the first parameter | `test_dp_cluster.py` |
