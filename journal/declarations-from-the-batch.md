# Declarations from the batch

## The problem

An encoder that read only placeholders was counted at full weight in ordinary models. Release 0.4.1 watched every layer's
inputs through global hooks, in ten files, and still had 49 expected failures. Six of six new cases with a small ECG encoder and one learned
offset were wrong too. [Correct programs exist](bugs/placeholder-through-operations.md) with the same calls and values as a placeholder's, so no further
detector could converge. Eleven more expected failures came from estimating a rare key's examples from its declared share.

## The decision

The program shows each batch with `record_batch`. A key's examples are its distinct rows, less one for the placeholder, and rows only lower a count.
This breaks programs with two or more keys, which raise in their first step with the line to add. A silent default would have kept the wrong answer.

| Alternative | Why not |
|---|---|
| Distinct rows as the only count | One slide's 50 tiles count 49, and 10 augmented images 199. |
| Input names in `federation.toml` | Batches differ by site, and `forward_features` or a graph's replay calls no hook. |
| Mandatory masks | Exact, but they miss a loader that returns zeros by mistake. They remain an option. |
| Trusted counts | `len(images)` counts placeholders. |

All 49 expected failures of the hooks pass, as ordinary tests. Two kinds of case got worse, and the changelog has their remedy: a round whose only row is one
real example equals a patterned placeholder, and a modality's block that was edited without any row is left out. A new report gets the answer "pass IDs or a mask".

`benchmarks.loop_faults` then ran for 300 s with the seeds 7407, 50741 and, under `max_local_epochs`, 50742, and `benchmarks.interrupted_jobs` ran 48 jobs with each of the first two. None had a violation.

## Rows travel with the counts

The prototype kept each block's rows in dictionaries beside its counts. Reading the merge rules showed three paths on which the two would diverge: an expired hold carries
only its newest steps, but kept all rows; a block that an update omitted gained that round's rows; and a resumed job had counts without rows, so a job without a step fell back to the declared counts.
Each overstates the examples for `min_example_count`. Now one value, `ExampleTally`, has the counts and the rows, and moves through the progress record as the counts did.
The file has the rows as further tensors, which older releases ignore. A file of an older release has no rows, so only the next job's own rows count, which is a lower bound.

## A head that only a proximal term moved

Without the hook on a layer's output gradient, such a head was declared. AdamW's decay moves it, the term pulls it back, and Adam normalizes that tiny gradient to full steps, so its values look trained.

| Option | Result |
|---|---|
| Keep the hook for blocks without labels | Not built. It needs global hooks again, which compiled code hides and a strict export refuses, and it missed a head that is never called. |
| Compare a sample of the gradient with the distance from the loaded values | Not built. A label in a row outside the sample would be omitted. |
| Compare 61 column sums in float64 | Chosen. The sums are linear, so they read every element and need no copy of the loaded values. They also replace the checksum that detects edits outside a step. |

A gradient counts as zero if its cosine with that distance is above 0.9999. The first step after a load has no distance, so any gradient there counts, and a trained parameter is never compared again.
`test_proximal_terms.py` covers six optimizers, with master weights, clipping and bfloat16. The comparison does not see a compiled step, a second penalty, or a center other than the loaded values. `labels` answers those.

The first version knew only the values at a round's first step. A model that tested it gave a head labels in one continuous round: its carried steps then separated those values from the version, each
proximal gradient counted, and so caused the next carry, for about four more rounds. Now the version's sums are also taken while `on_version` has it loaded, and both centers last until the next version.
Older centers must go, because repeating a step after a rollback has a gradient that points away from them.

The same tester found that SIGTERM before a round's first `finish_step` or `submit` saved a placeholder's block for the next job, because no count had asked for rows yet. Such steps now go to `unsubmitted.safetensors`.

A nonzero gradient no longer proves training, because no hook says whether the block was called, so the values must also differ from weight decay. In bfloat16 under Adam with
`weight_decay=0.01`, one labeled step among 14 did not, and that head was left out.
