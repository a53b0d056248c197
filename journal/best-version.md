# The best version, frozen blocks and adapter exports

## Problem

In simulated runs of a rare task with 150 rounds, the last version closed 70% of the distance from a site alone to pooled
training, and the best one 101%. An owner saw evaluations only one version at a time, and had no alert. In one setting,
selection by loss gave an accuracy of 0.503, against 0.710 by accuracy. The best rare block under the last shared layers
closed 9-58% of the distance, against 86-101% for the whole version. So `--best` refuses losses, and exports never mix versions.

The options below were compared by reasoning. Only the chosen ones were built, and their constants were not tuned on runs.

## Which versions are comparable

Under label skew, a mean over other sites measures other data.

| Minimum site count | Fault |
|---|---|
| Half of the largest, as retention had | 7 of 14 sites compete with all 14. If all sites evaluate version 0 and 4 each later one, only version 0 remains. |
| The median | One site that evaluates every version outvotes 14 that evaluate every fifth |
| Only the sites that two versions share | It needs every report of up to 33 ledgers for each version, and gives no total order |
| 75% of `sum(count ** 2) / sum(count)` (chosen) | Equal counts can still be different sites |

Retention, the table, the export and the alert share the rule.

## The alert

| Question | Rejected | Chosen |
|---|---|---|
| Worse | Any lower mean: on a plateau the best is the maximum of noise, so the alert would never end | 1%, and one binomial standard error, 5 times in a row |
| Losses | Always: a loss rises while accuracy improves. Never: some federations report nothing else. | Only without another metric |
| State | A counter in etcd, which late reports would invalidate | Computed from the latest ledger and the best versions' final means |

## Freezing

| Option | Fault |
|---|---|
| Refuse an update that has the block | Updates in flight, and every update of a 0.2.0 site, lose their other blocks |
| Report it as held | Sites keep their progress for S rounds, and all of it would count at the unfreezing |
| Set `requires_grad` at the sites | DDP fixes its parameters when it is constructed |
| Hold it in the ledger, and list it apart in the outcome (chosen) | A loop that ignores `frozen_blocks` trains the other blocks beside a block that drifts for one round |

## Adapters

| Option | Fault |
|---|---|
| Rename tensors by pattern | Each PEFT method has its own rule, and `lora_alpha` is in no tensor |
| Build the module at the export | The operator needs PyTorch, PEFT and the model's code |
| Have PEFT name its tensors in `write_initial_model`, and match them by address (chosen) | Older initial files lack the record |

PEFT's own file omits the base's batch-norm statistics, which training changes. The record therefore has a digest of each
base tensor, and the export adds those that differ; PEFT loads them with the adapter.

## A version that is deleted before its report

Retention kept 33 versions only while one of the last 33 had a report. A federation that evaluates rarely and slowly fell
back to S + 1 versions before each evaluation. The flag now stays set. The first reports can still be too late, by over S
rounds: before them nothing distinguishes the federation from one that never evaluates, where 20 more versions of 2.4 GB
would cost 48 GB.

## A discarded version, a revoked site and a wrong unit

After a rollback for a hospital's withdrawal, `--best` still returned the version with its update. A site that reported
80 and 79 percent also outvoted three that reported 0.60 and 0.90, even after its revocation. Both were reproduced on a
cluster. The options were compared by reasoning, and the constants were not tuned.

Filtering at the operator alone fails for both: retention uses the same means, so the wrong version displaces the right
one, which is deleted 33 rounds later.

| Lineage | Fault |
|---|---|
| Only versions since the last rollback | Loses the ancestors, and every restore is a rollback |
| Walk the records at each use | One read for each version of the history, after every failover. It remains for leaders of 0.3.1. |
| A set of discarded numbers | A rollback to a discarded version makes it an ancestor again |
| Each rollback's source, in the state (chosen) | An older history is indexed once, within 0.5 s of each commit |

The ledgers' means are immutable, so the leader now computes a version's means from its reports, and caches them by the set
of revoked sites. That reads up to 33 ledgers for each retained version. A commit waits 0.5 s for them, and keeps the
previous best versions until all are read. A version that was deleted before a revocation cannot return.

| Another unit | Fault |
|---|---|
| The median, or mean ranks | Changes the result of every honest federation, and ignores the example counts |
| Refuse a score above 1 | Breaks federations in which all sites report percentages |
| Omit any value 20 times from the median | Hides an honest accuracy of 0.02, or an error of 0.001 |
| Scores split at 1, by majority; other values only above 1 and 20 medians (chosen) | Two units that both stay below 1 are not told apart, nor is a unit beside zeros only |

Our first rule omitted outliers and stopped there. It would have selected a version whose RMSE was 50 at one site, because
that value looks like another unit. A unit applies to every version, so `--best` raises if the site counts in another
version and the omission decides. We also first counted a score of 0 as a fraction; the values 60, 90, 0 and 0.8 then lost both percentages.

An untrained block is found by the digests of its parameters' chunks. Its revision would miss a rollback to version 0, and a
block whose buffers alone have advanced.
