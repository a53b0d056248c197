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
