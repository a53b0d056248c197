# A stale checkpoint of a part of a block undid other sites' training

**Found by** an independent test of the site, by a model. Restoring any one of 24 layers, or half of them, raised nothing.
Another test found the opposite fault: a copy that trained back to the site's optimum raised `StaleWeightsError`.

**Cause.** A block was judged from 8 tensors as one vector, of which a jump had to cover 56%. And one assignment near an
earlier state was always a checkpoint.

**Fix.** `TensorJumpCheck` reads 32 adjacent elements of every tensor with one `torch.cat` of views, before and after each
optimizer step. A tensor has jumped if a change between steps halves its least distance from an earlier state, measured
from the range of its values since the load. Unobserved steps could do that too, so another trained tensor must be
unchanged in the same interval, or the tensor must be frozen and return to within 5%. A comparison at `submit` alone cannot
tell a jump from training back to the optimum, and version counters miss writes through `.data`.

An assignment is training if it equals a tensor that equaled the module when its optimizer took its first step.
A tighter tolerance could not work: converged training repeats its result to the last bit.

**Tests.** `test_checkpoint_of_one_tensor_raises` and the next two in `tests/torch_adapter/test_weight_copies.py`.

**Cost.** CPU time of an SGD step over 300 small tensors, alternately on a loaded machine: 4.2, 3.5 and 3.3 ms against 2.0, 2.3
and 2.4 ms in 0.3.0. Over 4 tensors: 0.33, 0.41 and 0.34 ms against 0.21, 0.27 and 0.35 ms. It does not depend on their size.

**Regression.** A later independent test, by a model, found that SwAV's normalization of one weight raised with a server
learning rate of 0.7 or Nesterov momentum. The version violates the constraint, so the projection lands near the site's last values.
Two kinds of edit are now no jump: a scaling of rows, and a tensor's first edit since the load if it equals no earlier state and two
more edits to new values follow. The second covers other projections, such as that of columns, which 32 adjacent elements cannot show.
It misses an inexact checkpoint in that first edit, and a projection other than of rows can still raise if it runs only once or
twice after a load. Tests: `test_normalization_before_each_step_is_not_stale` and the next one. Only intervals with an edit cost more: a
normalization and an SGD step over 300 small tensors took 5.4, 4.2 and 5.8 ms of CPU time, against 4.7, 5.1 and 4.6 ms before.

**Narrowed.** The 32 elements are now the same 16 columns of two adjacent rows, so a scaling of columns is recognized by value,
even if it runs once. Reading 300 tensors took 0.20, 0.27 and 0.24 ms, against 0.16, 0.15 and 0.23 ms with one view each. And a later
edit that only scales rows, as a decay does, no longer excuses a first edit that did not.

**Constraints in a small block.** An independent test, by a model, suspected more false errors if a peer ignores a constraint. In a
block of one layer, whose weight the block's `Trajectory` samples, normalizing or centering raised in 6 to 9 of 9 runs, also with 10 steps; rounding did not.
`ConstraintEdits` now tests each edit for an exact scaling or shift of rows or columns. A tensor with only such edits has not jumped,
unless an earlier state is itself such an edit of the version, and a block with no other edited tensor is not judged. It costs 0.27, 0.31 and
0.26 ms for each edit of 300 tensors. Test: `test_constraint_that_a_peer_ignores_is_not_stale_but_a_checkpoint_is`.
Excusing any edit that repeats at every step would also cover symmetrizing and orthogonalizing, but would hide a stale average that is copied in at every step.

**A checkpoint before a constraint.** With one step in each round, that test's checkpoint was missed in 75 of 100 runs (25 seeds, 4 constraints): the constraint moves it as far as the
version did, so no distance shows it. But the result is an exact scaling or shift of a stale state, and none of the previous values, which training does not produce. That now raises, and
none of the 100 runs is missed. The rule needs 32 distinct elements and an observed step of that tensor, and any later edit other than a scaling or shift cancels it
(`test_constrained_checkpoint_that_the_program_reverts_is_not_stale`). It runs only at a tensor's first other edit after a load.

An independent test, by a model, then found that it refused early stopping under AdamW. In rows without a gradient, all states are scalings of each other, but rounding hides
that for states that are many steps apart. The rule now skips values within the range since the load, and states that are nearly a scaling of the loaded values
(`test_checkpoint_of_the_round_is_not_stale_in_rows_that_only_decay`).

**A randomized comparison** with the code before that rule ran 946 programs of 7 rounds without a cluster: early stopping, averages, weight decay, unused rows, two optimizers, bfloat16 and
in-place constraints. None raised only with the rule, and none without a constraint raised at all. Runs of 200 to 300 steps in each round reproduced the early-stopping error in 1 of 38 seeds before its fix, and in none after it.

It also showed an open bug, which 0.3.0 has too. A normalization or centering still raises in two cases (`test_normalization_beside_a_checkpoint_or_unused_rows_is_not_stale`). By reading: in rows without a gradient, the earlier
state is itself such an edit of the version, so the test is inconclusive; and a restore of the round's own checkpoint counts as another edit, which cancels the exemption. A 16-bit tensor fails the test by its rounding.

Three fixes were then built. Each passed its expected failure and the other tests of checkpoints and constraints. Each also ran 120 random programs with a constraint, without and with a stale checkpoint, in a block of one 16 by 16 layer:

| Fix | False errors, before and after | Missed checkpoints, before and after |
|---|---|---|
| An edit within the range since the load cancels no exemption | 35, 12 | 9, 10 |
| A match is conclusive even if a stale state is such an edit | 35, 23 | 9, 15 |
| The tolerance is two roundings of the tensor's dtype (in bfloat16) | 101, 36 | 10, 15 |

None was adopted, because each admits a wrong value to remove an error that `unchecked_tensors` avoids.

**What remains is undecidable.** Take any earlier checkpoint C, and a constraint set whose nearest point to the loaded version is C.
A program that restores C and one that projects onto that set write the same values at the same time, and may continue with the same
edits. The check must answer both alike. For a single tensor, it raises if at most one such edit follows, and accepts otherwise.
