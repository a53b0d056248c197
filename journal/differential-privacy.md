# Differential privacy at a site

## Problem

The example thresholds stop the token recovery that was measured, and prove nothing. An Opacus module could already
join, but its guarantee ended at the optimizer: the accountant lived in memory, `torch.manual_seed` determined the noise,
and metrics, counts, buffers and the choice of declared blocks left the site without noise. Noise that gives epsilon 8
over 40 rounds gives 16.6 after a day of ten-minute rounds, so the site must also stop.

## Who owns the step

| Option | Result |
|---|---|
| Wrap the optimizer and the loader, as `PrivacyEngine` does | Not built. Nothing ties a step to a fresh Poisson sample, and the program must handle empty batches and unused parameters. |
| **`PrivateTrainer.take_step` calls the site's loss function** | Charging, sampling, clipping and noise cannot be separated. It costs support for Lightning and Hugging Face's `Trainer`. |

What Opacus 1.6.0 does, from its source, and what follows:

| Opacus | blockfed |
|---|---|
| `DPOptimizer` raises for a parameter without per-sample gradients, which depends on the sample in a multimodal model. | Such a parameter has a zero sum and the full noise. |
| A NaN gradient passes through clipping. | Non-finite values count as zero. |
| It clips rows, whatever they are. A model that flattens a patient's records multiplies the sensitivity. | The row count must equal the patient count. |
| A layer call outside the loss leaves `_forward_counter` above zero, and `_current_grad_sample` then accumulates across batches. | That state is reset after each batch. This uses private names, so the extra pins 1.6. |
| It clips in the parameter's dtype. | 16-bit parameters are refused. |
| Its generator is PyTorch's. | AES-CTR with a new key for each call, which also survives `fork`. |

A wrong guess: `strict=False` would admit a batch norm with frozen statistics and trained affine parameters. Opacus's
functorch path refuses buffers too, so the whole layer must be frozen.

## Detecting training without noise

Global optimizer hooks miss a compiled or hand-written step, an EMA and running statistics. The guard compares XXH3
checksums of all tensors instead, before each private step and each of blockfed's own writes. In a profile of the
reference model, that was 12% of a step, and the ledger 21%; an unprofiled step took 11 ms of CPU time on a shared machine.
A violation is permanent for the trainer. Files and outbox entries from before the policy would bypass the guard, so
jobs with a budget have their own state directory, and the ledger lists the updates that may be sent.

## Restores

| Option | Result |
|---|---|
| A cumulative count in each declaration | Not built. It detects a restore but cannot repair it, since it lacks the noise and the rate. Two copies of a directory can reach the same count. |
| A second file outside the directory | Not built. A restored machine or a new container loses both. |
| **A count for each job, merged by maximum with a copy in etcd** | Repairs a restore and adds up concurrent copies, for one request per update. It needs servers that keep the copy, and a hostile one can spend the budget. |

## The accountant's cost

One PRV evaluation took 0.19 s, or 17 steps. The check therefore verifies up to twice the current step counts, and
halves that margin after each failure. The egress log's epsilon costs one evaluation per update.

## Learning at epsilon 8

A vectorized simulation of 400 sites, without a cluster, selected the settings on seed 3, from one run each:

| Rounds x steps | Sample rate | AdamW learning rate | Noise multiplier | Pathology AUC |
|---|---|---|---|---|
| 40 x 8 | 0.08 | 0.02 | 1.13 | 0.776 |
| **40 x 4** | 0.16 | 0.03 | 1.45 | 0.806 |
| 25 x 6 | 0.2 | 0.035 | 1.68 | 0.792 |
| 25 x 4 | 0.3 | 0.055 | 1.99 | 0.720; 0.810 on seed 4 |

On the cluster, 400 sites reached 0.810 with seed 0. A later run with fresh noise gave 0.824 / 0.809 / 0.848 for
seeds 0 to 2. With 64 sites, seeds 0 to 2 reached 0.807 / 0.810 / 0.811.

A wrong guess in the benchmark: threads that submit would hide the wait for acceptance. They contended for the interpreter
lock instead. A site's round took about 0.7 s with 8 steps, against 0.35 s with 6 steps and no threads.
