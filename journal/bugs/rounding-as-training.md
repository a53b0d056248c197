# Rounding was taken for training, and the reverse

**Found by** independent tests of the trainers, the client and the weights, by models.

| Trigger | Effect | Fix |
|---|---|---|
| Lightning's EMA of a frozen or unused tensor | The block was declared at full weight, or frozen statistics ended the job | At each epoch's end, the average of a tensor that has not changed since its restart is set to that tensor |
| Any other float32 arithmetic that preserves a frozen tensor | The same | A frozen parameter or a constant may drift by 128 epsilons |
| Training in one 16-bit dtype, and saving in the other | A frozen block was declared | `round_base` also tries both double casts |
| bfloat16 converted to float32, with fewer than 8 distinct values | The rounding was committed | Half of the elements equal their cast, or all are within 1/16 of it |
| A float32 change from 259 to 260 | It was taken for a cast | A base of few distinct integers is not rounded |

`round_base` decides both what is subtracted and what counts as changed. A tolerance alone cannot cover an average: its
error grows with `1 / (1 - decay)`, and is whole steps in 16 bits.

The values of one tensor cannot always decide. A float32 change of a non-integer exactly to its own 16-bit cast is still
taken for that cast, because a frozen scalar of a bfloat16 trainer looks the same. No rule can separate them: `Client.submit_update`
gets the same base, arrays and counts from a site that stepped there and from one that converted its untrained 16-bit weights to float32.
Either answer is wrong for one of them, by at most half a 16-bit unit, and only the second happens without intent.

**Tests.** The last three of `tests/cluster/test_rounding.py`, `test_rounding_of_an_average_declares_no_untrained_block`
and `test_frozen_block_is_declared_only_beyond_accumulated_rounding`.
