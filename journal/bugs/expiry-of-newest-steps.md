# A held block's newest steps expired with its oldest

**Found by** a review of the changed tests, by a model. After `max_staleness` held rounds, `join_federation` dropped the last round's steps too. So it did with an interrupted round's steps,
which no update had offered, once other sites had changed the block. The loop checker excused the second case.

**Cause.** A held block [was kept and dropped whole](../held-blocks.md), because the difference of two states subtracts held progress after a reset.

**Fix.** The progress keeps each held block's values from the round's start. When the hold ends, that round's change is carried at half, like the steps after a continuous loop's snapshot,
with its own examples. That needs proof that it never counted: the block is unchanged, or no update has offered it. A block is left out if the round did not train it on data, or undid over a tenth of
a tensor's held progress. Releases up to 0.4.0 ignore the new tensors and metadata, and drop the block.

**Is that change useful?** `alternatives/expired_progress.py` holds a small network for four rounds, with 1,000 synthetic examples and 20 seeds. The table has the held-out loss after one more round,
from the carried start minus that from the version.

| Steps before the version | Steps in a round | Difference | Seeds that were worse |
|---|---|---|---|
| 0 | 30 | -0.051 | 0 |
| 0 | 300 | -0.016 | 0 |
| 2,000 | 30 | +0.000 | 11 |
| 2,000 | 300 | +0.007 | 20 |

It helps a block that still learns, and slightly harms one that the site overtrains.

**What failed.** With `max_local_epochs = 0.15`, the loop fault run of seed 5703 reported 93 lost steps: the carried examples used up the next round's limit, so halved steps displaced new ones.
Under a limit, a round that an update has offered therefore expires as before, and the checker again requires its absence. Test: `test_expired_hold_leaves_a_round_its_whole_limit`.

**Regressions.** An independent test of this fix, by a model, found that the second selection logged a declared block as undeclared; it is now silent. It also suspected that a `submit` after a `TimeoutError` counted the
round's examples twice, which a test confirmed: the first call's progress was taken for an interrupted job's. Each call now compares with the progress from the round's start.
Tests: `test_repeated_submit_counts_the_newest_examples_once` and the next one.

**A small bias vetoes its block (open).** In that test's plain AdamW training, only 5 of 10 expiries carried the newest steps, because a bias of 4 elements moved back by a tenth. A sum over the block would hide a small tensor's reset.
Commit 62ee67c5 replaced the veto with a clamp. In such a tensor, each element's start moved toward the version as far as the round had moved it back, so the difference subtracted no held progress.
That is exact after a whole or a partial reset. Removing the projection on the held progress is not: after a reset of half the rows, it adds that progress to the other half.

**The clamp was undone.** An independent test, by a model, merged an adapter in the last round, zeroed B and reinitialized A, as ReLoRA does. That preserves the function, but half of it does not, because the product is not linear.
The next version lost 16-23% of its own adapter's product, and the effective weight changed by 0.30-0.41, against 0.06 for all training and 0.01 with the veto. No rule for single tensors or elements can see that coupling, so the
whole block is left out again. Exempting small tensors was rejected by reasoning: an adapter's scale or a norm's weight is small too. Test: `tests/torch_adapter/test_expired_adapter.py`.

**Carrying every round within `max_staleness`** was tried in the same script. It needs a second copy, from the end of the hold's first round. Each cell has the difference in loss, and the seeds that were worse.

| Steps before the version, and in a round | Last round | Last round, every tensor clamped | All but the first round |
|---|---|---|---|
| 0, 30 | -0.051, 0 | -0.056, 0 | -0.204, 0 |
| 0, 300 | -0.016, 0 | -0.020, 0 | -0.044, 0 |
| 2,000, 30 | +0.000, 11 | +0.000, 12 | +0.002, 18 |
| 2,000, 300 | +0.007, 20 | +0.009, 20 | +0.047, 20 |

The clamp changes little. Carrying more rounds helps an untrained block up to four times more, and harms a trained one six times more. Carried steps also start a new hold, so they could count at twice `max_staleness`. It was not adopted.

**Still open.** The rounds between the oldest and the newest expire too. A round that has undone held progress expires whole.
A continuous loop carries only the steps after its snapshot, and its exit does not keep an earlier job's start.

**Cost.** In a round that continues a hold, a second selection of blocks and one pass over the held tensors. The progress file has those tensors twice.

**Tests.** `tests/torch_adapter/test_progress_expiry.py` has these cases, three of them as strict expected failures.
