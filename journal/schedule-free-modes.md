# A schedule-free optimizer is read in the mode of the load

**Problem.** Such an optimizer keeps an iterate `z` and its average `x`. In training mode, the parameters hold `y`, between those two.
A load shifts all three alike, so the lead `y - x` survives every round. An update that subtracts a load in one mode from values in
the other repeats or retracts that lead. Four expected failures showed this family, and two earlier fixes had been undone
([bugs/schedule-free-modes.md](bugs/schedule-free-modes.md)).

## Which mode to read

| Option | Result |
|---|---|
| The current one, as in 0.3.1 | A job that ends with an evaluation sends a backward step. |
| Always training mode | Tried before: a job that resumes in evaluation mode sent 55 units for 5. |
| Always evaluation mode, for loads too | Not run. A round that starts in training mode would not hold the version, and the first load cannot tell a resumed optimizer from a replaced one. |
| **The mode of the load** | Chosen. No load converts anything, and a program that keeps one mode sees no conversion at all. |

An optimizer without state has equal weights in both modes, so the first read chooses. One that another optimizer has superseded
is left alone. Private parameters keep the program's mode, because its checkpoint of the optimizer has that mode.

## How to see a switch

| Option | Result |
|---|---|
| By value: every element moved by one share of its distance to `z` | 0.3.1, with three tolerances and a case for the wrapper. Deleted. |
| Wrap `train` and `eval` on the instance | The prototype. Lightning's proxy inherits from the optimizer's class, so `self.optimizers().eval()` bypasses it. A deep copy of a wrapper would switch the original. |
| **Wrap them on the class** | Chosen. PyTorch wraps `step` in the same way. |

`ScheduleFreeWrapper` swaps the weights and `z` around its base optimizer's step, which is where PyTorch's hooks run. Each observer
used to compensate for that. The step is now reported from outside the wrapper, so none needs to.

A conversion calls the optimizer's own method on groups that list only the shared parameters. That needs no formula for each
optimizer, and no copy of the private blocks, which the prototype made.

## Refusals

- **An edit after `eval()`, if the weights are read in training mode.** `train()` would move a zeroed adapter a tenth of the way back to its iterate.
  Checksums at the switch show the edit. blockfed's own writes move `z` too, so they do not count.
- **A state that is loaded after joining.** No load has shifted its iterates. With this refusal, the optimizer's steps can count as gradient
  steps in the check for stale weights, which removes the false error at a resumed job's first step. The prototype compared the identity of `z`,
  which a move of the state to another device changes too. The identity of `optimizer.state` alone is no better, because Accelerate's `prepare`
  reloads the same tensors. So both must have changed. A checkpoint that is copied into the existing tensors is not seen.

## Results

A test runs the 8 combinations of modes at the entry, at `finish_step` and at the exit, for 6 pairs of an optimizer and an ending. All 48 jobs
match a reference without a federation. Its first run found a loss that the design had missed: a switch *between* two jobs of one process moved the
private parameters, the next job restored the saved ones of the other mode, and 11 units were lost. The history of private steps now follows a switch.
A new process must still resume its optimizer in the mode in which the last job ended, because `private.safetensors` records no mode.

The digits workload of `benchmarks/learning/stale_weights.py` was run with 3 such optimizers, 2 momenta, 3 round lengths and 3 frequencies of switches.
The check for stale weights raised in none of those 1,944 rounds, as in 0.3.1.

**Tests.** `tests/torch_adapter/test_schedule_free*.py`.
