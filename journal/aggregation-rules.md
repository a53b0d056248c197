# Aggregation rules, checked on the reference model

## Problem

The default rule and settings came from a study of a 10,000-parameter model with multilayer
perceptrons on feature vectors. They needed a second test, on other data and through real servers.

## The generator was fixed first

`demo/generator.py` was committed before any two methods were compared. Its only check until then
was pooled training on seed 100, which showed that every task is learnable and none is saturated
(AUC 0.92-0.95). No constant or random draw changed afterwards. The sites' optimizer, step count and
batch size were copied from the earlier study and never tuned. Two things did change:

- The model gained its report branch, and the demo its server momentum ([cross-modal gap](cross-modal-gap.md)).
  FedAvg and the other baselines get both.
- Pooled training first reported its last checkpoint. It overfits the rare tasks, so it now reports
  the best one, which raised the bar by up to 0.02.

The new model is no larger than the old one (11,064 parameters). It confirms the rankings on other
architectures and data, and says nothing about 600M parameters.

## Findings

Pathology AUC after 40 rounds, seeds 0 / 1 / 2, from `python -m benchmarks.learning.settings`. The
baseline is 0.899 / 0.870 / 0.892. "Late" makes 12 of the 14 pathology sites slow or offline, and its
baseline is 0.847 / 0.847 / 0.856.

| Earlier claim | Test | Verdict |
|---|---|---|
| Divide by the block's own sites | FedAvg, even with momentum: 0.532 / 0.546 / 0.547 | Confirmed |
| Projections are blocks | Inside the fusion block: 0.872 / 0.852 / 0.873. With the heads too: 0.828 / 0.824 / 0.807 | Confirmed |
| Example counts or uniform weights are alike | Uniform: 0.895 / 0.863 / 0.891 | Confirmed; counts are slightly better |
| K = 3 | Late, K = 1: 0.841 / 0.854 / 0.853 | Confirmed: it costs nothing |
| K up to 5 for pathology | Late, K = 5: 0.703 / 0.802 / 0.687 | **Corrected**: only while more than 5 deliver in most rounds |
| S = 12 | Late, S = 0: chance. S = 3: 0.839 / 0.841 / 0.845. S = 36: 0.849 / 0.847 / 0.855 | Confirmed |
| Discount by 1/sqrt(1 + staleness) | Late, no discount: 0.851 / 0.848 / 0.863 | No benefit seen: 0.001-0.007 worse |
| Learning rate 2 gives most of momentum's gain | Rate 2: 0.914 / 0.901 / 0.913. Nesterov 0.5: 0.910 / 0.898 / 0.913 | Confirmed, but rate 2 is 0.002-0.010 lower on the common tasks, and rate 3 is unstable |
| Nesterov 0.9 at rate 0.7 hurts | 0.911 / 0.912 / 0.916, the best of these | **Not reproduced** at 10% late sites |
| Momentum is risky with stale updates | Late, Nesterov 0.5: 0.860 / 0.863 / 0.884 | Not at 0.5 |

No default changed. The discount stays, because its cost is small and the earlier study found that
it protects high momentum, which was not retested. Momentum stays off by default, because it doubles
the stored bytes of a block and its gain is in speed: see the 100-round column in the cross-modal
journal.

## Making 400 sites cheap

Sites with the same modalities are stacked and trained with `torch.func.vmap`, so one core runs an
in-memory round of 400 sites, with evaluation, in about 0.9 s. A test shows that this equals one
plain loop per site, and another that it equals `join_federation`. Batches are seeded by site and
round, so the cluster and the in-memory server see the same updates. Their AUCs after 40 rounds agree
within 0.001 on all three seeds, with and without faults, which is also a check of the servers' arithmetic.

On a cluster, training is the smaller cost. On a heavily loaded machine, a site cost 30 ms of CPU per
round, most of it in HTTPS requests and in the outbox and cache files. Two changes to the site
processes, with 200 sites in one process:

| Change | CPU seconds per round |
|---|---|
| None | 6.4 |
| `gc.freeze()` after importing PyTorch | 5.9 |
| And 4 disk threads instead of 32 | 4.6 |
| And 1 disk thread | 4.4, but rounds took 13% longer |

The first row is from an earlier run, so its difference is within the machine's noise. The profile
blamed aiohttp's tracing and manifest parsing for a quarter of the samples; garbage collections that
start at those allocations are the likely cause.
