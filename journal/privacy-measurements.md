# Measurements of the privacy features

The manual states the conclusions of these runs. Their methods and full results are here.

## Measured recovery

Sites fine-tune all-MiniLM-L6-v2 with AdamW through a local cluster, for one epoch in each round, on the same
sentences of movie reviews. 36 rare words occur once each. A member that knows the words around them matches the
gradient of each of 10,346 candidates to the versions. A word is recovered if it is in the top 24, in groups of 12
planted words; chance recovers 0.1 of 36. Each row is one run of `python -m benchmarks.token_recovery REVIEWS.csv`.

| What trains | Sites x reports | The first version | The most from one version | 10 versions | 30 versions |
|---|---|---|---|---|---|
| The table too, without a threshold | 3 x 128 | 36 | | | |
| The encoder, with 2,048 examples counted | 3 x 1,024 | 14 | | | |
| **The encoder, at its threshold** | 17 x 1,024 | **1** | 10 | 7 | Not run; 12 after 26 |
| A ReLU head above the frozen encoder, at 512, the threshold of federations from before 0.3.1 | 9 x 64 | 1 | 20 | 4 | 11 |
| That head | 14 x 100 | 9 | | | |
| That head | 9 x 512 | 1 | 4 | 1 | |
| **That head, at its threshold** | 17 x 512 | **0** | 1 | 0 | |
| That head | 17 x 1,024 | 0 | 0 | 0 | |

These are lower bounds, from one model.

## What a masked sum reveals

`python benchmarks/masked_weights.py` correlates one site's update with sums that the default rules release, less any colluding site's term. The deltas are independent normal values.

| Sum | Correlation |
|---|---|
| 400, 14 or 3 sites with equal weights | 0.05, 0.27, 0.58 |
| 3 or 400 sites, of which that one has 79% | 0.98, 0.9999 |
| 400, 14 or 3 sites with equal counts, of which one colludes; the most revealing weights that the default policy allows | 0.18, 0.72, 0.96 |
| The same with `max_weight_factor = 2` at every site | 0.59, 0.97, 0.998 |
| The same with `max_weight_factor = 10` | 0.999, 1.000, 1.000 |

## Masked turnaround

Full-size `tuvara` ran on [64 server cores](../docs/scaling.md), 3 mask nodes of 6 cores and 50 site machines. Verified rounds of 400 sites alternated,
each on a new cluster and without wide chunks. A wide round of 100 sites at scale 0.05 takes [1.7 to 1.8 times as long](wide-masked-sums.md#cost) as a float32 one.

| | p99 of two runs, s | Upload | Commit | Download |
|---|---|---|---|---|
| `--encoding float32 --secure-aggregation` | **131.8, 126.4** | 64.7, 64.4 | 13.8, 13.0 | 57.6, 53.2 |
| `--encoding float32` | 127.6, 112.8 | 66.8, 60.1 | 6.5, 4.8 | 59.0, 54.9 |

## A site's cost, and model quality

`python benchmarks/masking_cost.py` alternates these cases on a narrow 210 MB update, on an oversubscribed AMD EPYC with VAES.
Masking a wide one takes [2.3 to 3.3 times as long](wide-masked-sums.md#cost).

| | CPU s per GB: median and range of five |
|---|---|
| **Masking** on one thread: norms, range check, fixed point, masks and envelope | **0.26** (0.22-0.33) |
| The same stage of Flower 1.47's SecAgg+, with 2 neighbors | 12.5 (12.2-24.8) |
| With 13 neighbors | 29.8 (28.1-30.8) |
| A whole masked encoding, on the client's eight threads | 0.84 (0.64-1.21) |
| A whole plaintext encoding, before compression | 0.46 (0.38-0.52) |

With 400 sites, [the reference task](../docs/learning.md) reaches a pathology AUC of 0.910 / 0.898 / 0.913 for seeds 0 / 1 / 2, with and without secure aggregation
(`python -m benchmarks.learning.pathology blockwise --config 'secure_aggregation.enabled = true'`).

## The mask service's cost

The service generates as many bytes of masks as the sites upload, and sends one model's size to the workers in each round. Each node prepares a third
of the chunks while the uploads arrive. Give it memory for twice the model, plus 1 GB. Count wide chunks twice, also at the workers.

`python benchmarks/mask_service.py 0 1 2 3` ran three rounds of `tuvara`'s size, with all nodes on 4 cores of a busy AMD EPYC:

| | CPU seconds in the round | From the seal request to the last sum |
|---|---|---|
| All but the last 25 of 400 updates prepared | 114 to 118 | 2.8 to 4.1 s |
| Nothing prepared, as after a restart | 88 to 92 | 25 to 31 s |

## Learning with DP-SGD

`python -m benchmarks.learning.differential_privacy` trains the [reference task](../docs/learning.md) on a local cluster of
three replicas and two workers. Every site runs `PrivateTrainer` in `join_federation`, for 40 rounds of 4 AdamW steps at a
sample rate of 0.16, epsilon 8 and delta 1e-5. A tenth of the sites are late.

| Sites, of which 14 have pathology | Seeds | Pathology AUC | AUC of the other tasks |
|---|---|---|---|
| 400 | 0 / 1 / 2 | 0.824 / 0.809 / 0.848 | 0.937 / 0.933 / 0.936 |

Each figure is one run on 8 virtual cores. A seed fixes the data and the schedule, but not the noise. The largest
ledger of each run has epsilon 7.996; Google's `dp-accounting` 0.7.0 gives 7.986. The model has 11,064 parameters,
and the norm of the noise grows with the square root of that count, so train few parameters of a large model.
