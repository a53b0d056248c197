# Held blocks and limits: assign or refuse

## Problem

A round of `join_federation` starts with the whole version, so that it can evaluate it, and a held block's progress must return
later. Release 0.3.1 added the progress to whatever the program had done in between, and guessed from the values whether that was an
edit, a checkpoint, a reload or the merge of an adapter ([history](bugs/held-progress-restore.md)). It also undid each step beyond a
limit ([history](bugs/steps-beyond-limit.md)). That took 888 lines in five files, and left seven reproduced bugs. Five sent a wrong
value, such as minus half of the held progress.

## Options

| Option | Result |
|---|---|
| Keep guessing (commit f8bb5e4) | Each fix added a case. A reload and a merge can leave equal values, so no rule by value is complete. |
| Load held values at the round's start | Nothing to guess, but `report_evaluation` would describe a module that is not the version. |
| Require a call | Breaks every existing loop, and only once a block is held. |
| **Assign at `resume_progress`, or else at the first step; raise if an edit would be lost** | Ordinary loops are unchanged. Chosen. |

## Decisions

- **A held block expires whole,** [except now for its last round](bugs/expiry-of-newest-steps.md). Separating a round's own steps from the held ones needs a subtraction, which is wrong after any
  reset. For the same reason, `unsubmitted.safetensors` has the version's values for a block that took its progress. The cost is one
  round's recomputable steps of that block. The file format is unchanged: such a block is only in `kept_blocks`.
- **One write remains that values trigger:** if every parameter has its bits from before the first write, no tensor can hold
  the progress, so assigning it again cannot count it twice. Lightning's learning rate finder needs that.
- **A partial reload raises.** A checksum of each held tensor at each step would double the cost of a boundary. `ReloadCheck` reads
  the element with the most progress instead, and compares the tensor only if that element has returned.
- **Small tensors are not checked.** A clamped logit scale, or a bfloat16 norm weight with one flipped element, returns to the
  version's bits by ordinary training. The threshold of 16 elements is reasoned, not measured.
- **After `resume_progress`, a return to a constant is allowed.** Otherwise the remedy would not work for a merged and zeroed adapter.
  Dropping the whole check after that call was simpler, but misses a copy from before the call.
- **Each rank checks its own shards,** and the ranks exchange their findings in `submit`. 0.3.1 read only the first shard, which caused
  the bugs under FSDP2. A collective at each step would hang ranks whose optimizers step unequally.
- **Steps beyond a limit are never undone one by one.** If they changed the block and an edit follows, the two cannot be separated, so `submit` raises.

## Wrong guess

A test expected a step that returns the only changed element to the version to count as training. If that step leaves the *whole*
module at its start, the progress is assigned again. Only a constructed gradient does that, so the rule stayed.

## Boundaries in a generator

`RoundBoundary` applies [step boundaries](step-boundaries.md) to `join_federation`, whose generator sees only `GeneratorExit`.

| Exit | Decision |
|---|---|
| SIGTERM, Ctrl-C | The signal handler leaves a flag, so the last boundary is verified and resumed. |
| `break`, an exception, `sys.exit` | They cannot be told apart. The module stays as it is, unless `copy_progress` has declared later edits temporary. Private blocks that differ from the boundary go to a [conflict file](review-boundaries.md). |
| SIGTERM under FSDP2 without `finish_step` | Each rank's timer would end it at another step, and the shards would not match. The first rank's decision is broadcast after each optimizer step. |

The prototype shifted every parameter of a schedule-free optimizer without a check, which adds the progress twice after the program's own checkpoint.
`EditLog` follows the mode switches, so that edit raises too. Under FSDP2, each gather collects every rank's edits.

The exit under FSDP2 is raised from a step observer. It first skipped the remaining observers, whose order differs among ranks, so
the ranks' step counts differed, and 2 of 3 runs of its test dropped the round. Every observer now runs.

## Measurement

72 single-rank jobs got SIGTERM or Ctrl-C at a random time, half of them with `finish_step`. The validation halved and doubled all
parameters after every third step, without a `finally` clause. The next job's values were compared with the finished steps. None was wrong.

| Validation | SIGTERM | Ctrl-C |
|---|---|---|
| None | 12 exact | 12 exact |
| After `copy_progress` | 12 exact | 12 exact |
| Without that call | 12 exact | 9 exact, 3 dropped |
