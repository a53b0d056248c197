# Learning results of release 0.3.1

The tables behind the advice in [the manual](../docs/learning.md). Three figures are seeds 0 / 1 / 2.

## Local epochs

A lower limit starts slower and may end higher. These are accuracies of [the benchmark below](#a-pretrained-encoder) at
100 epochs per round.

| `max_local_epochs` | Rounds | MNIST | Textures | Common modality |
|---|---|---|---|---|
| 1 | 20 | 0.802 | 0.654 | 0.761 |
| **2** | 20 | 0.871 | 0.716 | 0.890 |
| 1 | 60 | 0.892 | 0.751 | 0.926 |
| **2** | 60 | 0.878 | 0.760 | 0.948 |

## Batch-norm statistics

One seed of the MNIST task, averaged in memory:

| Statistics | Accuracy after 20 rounds of 2 epochs |
|---|---|
| Of each batch of 16, then averaged | 0.737 |
| The same, without stains | 0.779 |
| Frozen | 0.875 |

## A pretrained encoder

14 sites with 100 to 300 images each fine-tune the stem and two stages of an ImageNet ResNet-18 with
`join_continuously`, on a local cluster with the draft configuration. They differ in class mix and stain, 15% of the
labels are random, and their speeds differ 16 times. They and four larger sites also train a common modality.

| Task | Epochs per round | A site alone | Exported best version | Pooled | Distance closed | Common modality |
|---|---|---|---|---|---|---|
| MNIST | 2 | 0.430 | 0.881 | 0.892 | **98%** | 0.935 |
| MNIST | 15 | 0.430 | 0.878 | 0.892 | **97%** | 0.947 |
| MNIST | 100 | 0.430 | 0.878 | 0.892 | **97%** | 0.947 |
| Textures | 2 | 0.431 | 0.757 | 0.758 | **100%** | 0.934 |
| Textures | 15 | 0.431 | 0.760 | 0.758 | **100%** | 0.949 |
| Textures | 100 | 0.431 | 0.760 | 0.758 | **100%** | 0.948 |

Single seeds closed 96-99% on MNIST and 93-107% on textures. The last of the 60 versions was 0.01-0.02 below the best on
MNIST. The common modality's figure is that of the last version.

| At 2 epochs per round | MNIST | Textures | Common modality after 10, 30 and 60 rounds |
|---|---|---|---|
| As above | 0.881 | 0.757 | 0.575, 0.889, 0.934 |
| `join_federation`, with 40% of the steps (`--fixed-work`) | 0.875 | 0.741 | 0.300, 0.775, 0.898 |
| No limit or frozen statistics, last version (release 0.2.0) | 0.697 | 0.638 | 0.691, 0.906, 0.932 |

- *MNIST* has mlxtend's 5,000 digits with heavy pixel noise. *Textures* classifies tiles of 12 scikit-image photographs.
  The only setting that was varied on it is the limit, as [above](../docs/learning.md#what-to-set-and-what-to-watch).
- Each figure is a mean of 3 seeds, on 1,260 test images with correct labels. Every method's version or checkpoint is
  selected on 20% further examples with noisy labels. The baselines freeze their statistics too.
- The epochs are those that a median site has time for. Time is a step budget, and a round closes once all sites have
  finished, so no site is late.
- Sites skip their `limited_blocks`, so they take the same steps at 15 and 100 epochs. With every step of 15 epochs
  (`--no-skipping`), MNIST had 0.883 after 30 rounds, against 0.880.

## The demo

```sh
pip install ".[demo]"
blockfed demo    # writes demo-report/report.html
```

400 simulated hospitals, 40 of them slow or offline, train the reference model for 40 rounds through
a local cluster. Whole-model FedAvg is computed beside it in memory. Below 8 cores, the demo uses 50
sites per core and at least 100. `--sites`, `--rounds`, `--seed`, `--output` and `--json` change it.

The sites of both methods merge as [`join_continuously`](../docs/continuous.md) does. Each sends its update after 20 steps, takes
5 more and carries half of those to the next version, or keeps all its progress on a held block. One pathology site
in each of up to 12 processes calls that function. For speed, the others train as one stack, which gives the same versions.
All have a new optimizer in each round, and a round closes once they have submitted.
The [results](#results) below are those of sites that stop after the 20 steps.

The reports are generated, so the demo and the runs below lower the [example thresholds](../docs/privacy.md#the-example-threshold), and its report says so.
With 400 sites, `min_mixed_examples` is 512; with fewer, both thresholds are off. Its 128 tokens are too few for a constant table.

| Cores | Sites | Time | Memory |
|---|---|---|---|
| 32 | 400 | 112, 143 and 148 s | 5 GiB |
| 8 | 400 | 173 s | 2.9 GiB |
| 2 | 100 | 148 s | 1.5 GiB |

Each time is one run of 20 steps a round, on a 32-core AMD EPYC machine that other work kept at a load average of 30-115.

## The cost of the example thresholds

The 14 pathology sites cannot meet the default of 8,192 examples, so the prognosis head and the branch from the report are held in all
40 rounds. The pathology encoder still learns. Seeds 0 / 1 / 2:

| `min_mixed_examples` | Pathology AUC | Slides only | Slides with reports | Source |
|---|---|---|---|---|
| 8,192, the default | 0.865 / 0.844 / 0.861 | 0.917 / 0.912 / 0.924 | 0.813 / 0.776 / 0.798 | `python -m benchmarks.learning.thresholds reference-sites` |
| 512 | 0.910 / 0.898 / 0.913 | 0.919 / 0.913 / 0.924 | 0.901 / 0.883 / 0.902 | [Results](#results) |

With 14 sites of 100 slides, 512 holds no block: the pathology AUC is 0.898 / 0.885 / 0.899 with it and without any threshold
(`mixed-512` and `no-threshold`).

## Layouts

The first has a block for each encoder, projection and head, and the cross-modal branch.

| Layout | Pathology AUC |
|---|---|
| As above | 0.899 / 0.870 / 0.892 |
| Projections inside the fusion block | 0.872 / 0.852 / 0.873 |
| Projections and heads inside the fusion block | 0.828 / 0.824 / 0.807 |

Every table lists seeds 0 / 1 / 2 after 40 rounds. [Method](#method) defines the figures.

## K and S

Here 12 of the 14 pathology sites are slow or offline, so 3.9 deliver in an average round. K = 3
costs nothing, and K = 7 stops learning.

![AUC by round for K = 1, 3, 5 and 7](../docs/images/learning-min-contributors.png)

With the same late sites, S = 0 leaves too few contributors, and nothing is gained beyond 12.

![AUC by round for S = 0, 3 and 12](../docs/images/learning-max-staleness.png)

| Setting | Pathology AUC | Setting | Pathology AUC |
|---|---|---|---|
| K = 1 | 0.841 / 0.854 / 0.853 | S = 0 | 0.509 / 0.492 / 0.508 |
| K = 3 | 0.847 / 0.847 / 0.856 | S = 3 | 0.839 / 0.841 / 0.845 |
| K = 5 | 0.703 / 0.802 / 0.687 | S = 12 | 0.847 / 0.847 / 0.856 |
| K = 7 | 0.524 / 0.497 / 0.511 | S = 36 | 0.849 / 0.847 / 0.855 |

## Honest norms

With one epoch per round at 18 small sites and 2 sites with 100 times their data, over 10 rounds:

| Site optimizer and learning rate | Steps | Largest norm / median | Honest updates refused |
|---|---|---|---|
| AdamW, 0.003 | 1 and 100 | 26 / 23 / 24 | 0 |
| AdamW, 0.00001 | 1 and 100 | 90 / 93 / 88 | 0 |
| SGD, 0.1 | 1 and 100 | 14 / 21 / 18 | 0 |
| SGD, 0.001 | 1 and 100 | 98 / 117 / 128 | 0 |
| SGD with momentum 0.9, 0.01 | 1 and 100 | 138 / 179 / 144 | 0 |
| SGD with momentum 0.9, 0.0001 | 10 and 1,000 | 107 / 118 / 116 | 0 |
| SGD with momentum 0.9, 0.0001 | 1 and 100 | 948 / 1,116 / 1,195 | 0 |

In the last row, most sites take a single step, before momentum builds up, and the honest deltas are
as large as a 1,000-fold fault. Only the reported step counts tell them apart.

## Results

Block-wise rows come from a running cluster with 400 sites. The baselines are computed in memory,
with the same model. Every federated row but the untuned one uses Nesterov momentum.

| Method | Pathology AUC | Slides only | Slides with reports |
|---|---|---|---|
| **Block-wise** | **0.910 / 0.898 / 0.913** | 0.919 / 0.913 / 0.924 | 0.901 / 0.883 / 0.902 |
| Block-wise with faults | 0.906 / 0.891 / 0.903 | 0.916 / 0.903 / 0.913 | 0.896 / 0.879 / 0.893 |
| Block-wise, untuned: no branch, no server optimizer | 0.866 / 0.825 / 0.872 | 0.910 / 0.896 / 0.921 | 0.822 / 0.754 / 0.822 |
| Whole-model FedAvg | 0.532 / 0.546 / 0.547 | 0.493 / 0.505 / 0.532 | 0.571 / 0.587 / 0.561 |
| Each pathology site alone, mean | 0.739 / 0.735 / 0.759 | 0.725 / 0.733 / 0.777 | 0.752 / 0.737 / 0.741 |
| The 14 sites by themselves, none late | 0.902 / 0.910 / 0.914 | 0.913 / 0.922 / 0.922 | 0.890 / 0.898 / 0.906 |
| Pooled data, best checkpoint per task | 0.909 / 0.916 / 0.919 | 0.922 / 0.925 / 0.928 | 0.897 / 0.906 / 0.911 |
| Block-wise, 100 rounds | 0.907 / 0.912 / 0.924 | 0.918 / 0.927 / 0.933 | 0.896 / 0.898 / 0.915 |
| Whole-model FedAvg, 100 rounds | 0.600 / 0.662 / 0.688 | 0.535 / 0.596 / 0.689 | 0.665 / 0.728 / 0.686 |

Without the branch and momentum, slides alone are learned nearly as well, but the task
that also needs reports is 0.08-0.13 lower.

*With faults:* in every round, 3 pathology sites drop their connections mid-upload and resume from
their outboxes in the next round; 2 more are slow or offline; and one sends deltas 1,000 times too
large from round 1 on. That row is from release 0.3.1, whose guard refused the fault in round 1 instead of holding its blocks.

![AUC by round on the two pathology tasks](../docs/images/learning-pathology.png)

The rarer a modality, the more it gains. On the two most common ones, the methods are within 0.002,
and FedAvg is slightly ahead on reports.

| Task | Sites | Block-wise | Whole-model FedAvg |
|---|---|---|---|
| MRI | 60 | 0.946 / 0.945 / 0.939 | 0.917 / 0.894 / 0.899 |
| ECG | 140 | 0.937 / 0.933 / 0.936 | 0.923 / 0.917 / 0.918 |
| X-ray | 300 | 0.943 / 0.940 / 0.939 | 0.943 / 0.938 / 0.938 |
| Report | 400 | 0.948 / 0.945 / 0.945 | 0.949 / 0.945 / 0.947 |

![AUC by round on all six tasks](../docs/images/learning-tasks.png)

### Real data

scikit-learn's handwritten digits are split into four views and distributed over 100 sites. Every site sees
the top two rows of its 13 images, and 6 sites also see the center. The figure is the center head's
one-against-rest AUC on 500 held-out images, with default settings.

| Method | AUC |
|---|---|
| **Block-wise**, on a cluster | **0.957 / 0.963 / 0.946** |
| Whole-model FedAvg | 0.655 / 0.693 / 0.732 |
| Each of the 6 sites alone, mean | 0.788 / 0.824 / 0.786 |
| The 6 sites by themselves | 0.943 / 0.945 / 0.930 |

## Method

The reference model has 11,064 parameters in 18 blocks. It reads generated images, signals, text,
volumes and slides. Sites differ in size (log-normal, median 200 patients), case mix and equipment.
A site's update is 8 AdamW steps on batches of 16. 20 sites are 1-4 rounds late with every update,
and 20 are 6-18 rounds late. The model is tiny and starts from random weights, so expect the
rankings to carry over to a large model, and not the magnitudes.

A task's AUC is the mean over the test sites that have it, with 400 held-out patients each.
*Pathology AUC* is the mean of the two tasks that need slides, and *common tasks* is the mean of the
other four. A figure's line is the mean of the three seeds, and its band is their range. The order of
summation varies, so reruns on a cluster can differ by 0.001.

| Figures | Command, from the repository root |
|---|---|
| Results, Adam | `python -m benchmarks.learning.pathology --rounds 40 100 --output results.json` |
| [Another wire encoding](../docs/encodings.md) | `python -m benchmarks.learning.pathology blockwise --config 'encodings = {upload = "int8", download = "int8"}'` |
| Layout, K, S, other optimizers (in memory) | `python -m benchmarks.learning.settings --output settings.json` |
| A pretrained encoder | `python -m benchmarks.learning.rare_encoder`, after `pip install mlxtend scikit-image` |
| Batch norm | `python -m benchmarks.learning.rare_encoder.in_memory --frozen` |
| Norm guard | `python -m benchmarks.learning.norm_guard --rounds 10`, without the `warmup` rows |
| Real data | `python -m benchmarks.learning.digits` |
| The images | `python -m benchmarks.learning.figures results.json settings.json` |

## Server optimizers

| Block settings | Stored state | Pathology AUC | Common tasks |
|---|---|---|---|
| Default | none | 0.899 / 0.870 / 0.892 | 0.941 / 0.936 / 0.935 |
| `learning_rate = 2` | none | 0.914 / 0.901 / 0.913 | 0.934 / 0.939 / 0.937 |
| `learning_rate = 3` | none | 0.879 / 0.899 / 0.885 | 0.929 / 0.920 / 0.923 |
| `optimizer = "nesterov"` (`momentum` 0.5) | 1x the block | 0.910 / 0.898 / 0.913 | 0.944 / 0.941 / 0.940 |
| The same with `momentum = 0.9`, `learning_rate = 0.7` | 1x | 0.911 / 0.912 / 0.916 | 0.945 / 0.944 / 0.942 |
| `optimizer = "adam"`, `learning_rate = 0.03` | 2x | 0.900 / 0.891 / 0.896 | 0.939 / 0.939 / 0.941 |

## The figures behind the manual's advice

With projections and heads
   inside the fusion block, the reference task lost 0.05-0.09 of AUC. With 3.9 of 14 sites in an
average round, K = 3 cost nothing, and K = 7 stopped learning. With those late sites, nothing was gained beyond the default S of 12.
Freezing the pretrained statistics raised
the MNIST task's accuracy from 0.737 to 0.875.
