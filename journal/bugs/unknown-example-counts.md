# A block or metric of one example passed `min_example_count`

**Found by** an independent test of the connectors, by a model. Release 0.4.0 has both bugs too.

| Symptom, with a minimum of 20 | Cause |
|---|---|
| A version was one slide's exact input, if Lightning's estimate of the slides was 0, or `finish_step()` had no count. | The policy let a trained count of 0 pass, also beside a declared block. |
| The ledger had one slide's loss, under gradient accumulation, under DDP, and for a validation of one patient. | A logged value got the count of the adjacent steps. |

**Fix.** With a minimum above 1, a block or metric is sent only if its own count is known and reaches it.

- A loop computes each declared block's count from the steps in that block's progress, by its modalities and labels. A missing count is 0. The update is then kept like a held one.
- A trainer's estimate counted by half ([now by a bound](estimates-of-sorted-rows.md)), or as far as it is certain: the drawn rows, less all rows of the data set that lack the key. So does the declared share of a label that no step counts.
- A set-up that gives no count raises: a sampler that may omit a modality before training, and a loop without counts after its first snapshot, which the exit saves.
- `Client` refuses a block whose `trained_counts` are 0, also in a stored update.
- Only `finish_step(metrics, example_count=...)` states a metric's count. The attribution of logged values to steps is deleted, which also covers Hugging Face's `eval_loss`.

**Regression.** The first fix accepted only the certain part, and took an uncounted label for 0. An independent test of it, by a model, found that an ordinary site then never sent:
with slides in half of the rows, that part is 0 for half an epoch, and other sites' updates replace the kept blocks in each round (0 of 10 rounds, against 10 of 10 before).

A further test found that the new error refused a sampler of 1,599 rows on two ranks, because Lightning pads the epoch to 1,600. Counts now describe the sampler's rows if they match the epoch within that padding.

**Rejected.** Counting the rows that an encoder read: a first axis may count tiles or tokens, placeholder rows would count, and labels are not seen.
Raising in the first uncounted step: an error's exit drops the steps since the snapshot.
Giving a logged value the size of one micro-batch: its name does not show whether it describes training, a validation or the labelled rows.
Raising for an estimate: Hugging Face's callback sees no batch, so such a site could not train at all.

**Cost.** None at the default policy. With a minimum, a trainer's callback sends no training metric, with a warning, and a continuous loop without counts raises.
If some rows lack a modality and there is no `count_examples`, an update needs twice the minimum.

**What remained,** estimates and stored updates, has [its own file](estimates-of-sorted-rows.md). The counts that a program states are trusted.

**Tests.** `test_known_counts.py` and `test_step_metrics.py` in `tests/torch_adapter/`.
