# A block that meets data outside its modules' calls is omitted

**Found by** an independent test, by a model, and by a model's review of the fix for private norms. Both cases are open. The block is omitted with a warning, and its name in `example_counts` declares it.

## A weight that is also applied outside its layer

**Symptom.** A recurrent encoder calls a layer once, and then applies its weight 300 times with `@`. The gradient of the call's output underflows, and the trained block is omitted: "the gradient of its output was zero".

**Cause.** A parameter of a called module is assumed to meet data only in that call.

**Attempt.** Keeping each block in which a parameter had a nonzero gradient fixed it, but declared a head that only an L2 or proximal penalty moved, which is far more common. Three tests of `test_evidence.py` failed, and it was removed.
Not built: a penalty enters no module's argument, so the graph of later arguments could show the difference. It needs a walk in each step after a zero gradient, and misses a weight that reaches the loss directly.

## Data that enters after the last layer

**Symptom.** A block's layers read only an absent side input, and its output multiplies real features. It is omitted.

**Cause.** No hook sees an operation after the block's last call. The fix of 5c81b05b extended this to two layouts, in which foreign or gathered parameters had counted as data by accident. In a round of zeros after one with a side input:

| Layout | 7d031b03 | 5c81b05b |
|---|---|---|
| One block, one process: with dropout, with batches of one row, or with neither | Omitted | Omitted |
| A norm in another block, without dropout | Omitted | Omitted |
| A norm in another block, with dropout | Sent | **Omitted**; in a first round, `AmbiguousTrainingError` |
| FSDP2 with sharded layers and dropout, batches of 8 rows or of one | Sent | **Omitted** |

The fix stays. These layers read the same values as those of an encoder without data, so undoing it commits placeholders with private norms, and raising fails each round without a rare modality.

**Tests.** `tests/known_issues/test_data_outside_calls.py`.
