# Naming a bad site

## The problem

In a trial, one site of three with shuffled labels cut a rare task from 0.86 to 0.69, and one with a flipped sign to 0.41. Their norms were within 1.7 times the others',
so the guard saw nothing. The target: name one bad site of 14 within 5 rounds in 9 of 10 new seeds, raise no alert in 10 honest non-identical federations, and use under
2% of the workers' CPU time.

## Where the samples are

The guard samples no coordinates, only norms. These designs were compared on paper:

| Design | Why not |
|---|---|
| Workers return samples with each batch, and the leader compares them | 10,000 sites x 8 blocks x 2 kB is 160 MB through the leader, on the critical path. Samples would leave a site's allowed regions. |
| A dot product with the accumulator, in the fold | The sum of the others is not known before the last batch. |
| **Workers keep the samples, and return cosines after the commit** | A lost worker loses that round's, and a site is compared only within its group of workers. |

A failover loses nothing, because the samples are at the workers and the averages in etcd, unless it falls between the workers' replies and that write.
A lossless payload has no random access, so a worker decodes one chunk of each block again, and one more for each further 128, up to four. The grant key selects the chunks and 512 of their
coordinates. The selection is fixed, so that stale updates are comparable, and it uses `unchanged_mask`, so that it avoids frozen tensors. The ledger has no cosines: it is built before them.

## The rule

`benchmarks/learning/bad_site_tasks.py` has three tasks of 14 sites: the reference model's pathology sites, and handwritten digits divided by Dirichlet(1) and Dirichlet(0.3).
Rules were tuned on recorded updates of seeds 0-39, with 30 honest rounds. The first table has seeds 0-9, each variant's best parameters, and the lowest limit without a false alert.

| Score | Shuffled labels named in 5 rounds, of 10: pathology, digits, skewed |
|---|---|
| **The median cosine minus the site's, as a mean over blocks** | 10, 4, 0 |
| With 512 coordinates instead of 2,048 | 9, 4, 0 |
| Against the sum of unnormalized updates | 8, 4, 0 |
| Divided by the median absolute deviation, with a floor | 8, 4, 0 |
| The worst block alone | 9, 1, 0 |
| Signs instead of values | 6, 0, 0 |

The second has all 40 seeds, at the limit that gives 4 false alerts in 120 honest federations. Every row names 120 of 120 flipped signs.

| Variant | Of 40 |
|---|---|
| The newest round weighs 0.3, 0.5 or 0.6 | 32, 0, 0; 33, 9, 1; 33, 11, 1 |
| **0.5, and the limit rises by half of the site's share of the weight** | 37, 10, 1 |
| By all of it | 34, 7, 1 |

A rank alone cannot raise an alert, because some site is always last. The wrong guess was that ten seeds would do: the rule without the share, with a limit of 0.36, named only
**6 of 10** on a cluster with the new seeds 100-109. The tuning data then showed that most false alerts were large sites, which the model follows, and most misses were small ones.
The terms for other site counts, 0.05 times the log ratio to 14, and for one block, 0.45, were set by hand before the runs below.

## Results on new seeds, 200-209

The first row is `python -m benchmarks.learning.bad_sites` on a local cluster, with 20 honest rounds. The others are `alternatives/agreement_in_memory.py`, with 15.

| Federation | Shuffled, in 5 rounds | In 15 | Flipped, in 5 | Honest federations with an alert |
|---|---|---|---|---|
| Pathology, 14 sites | 9 | Not run | 10 | **2** |
| Digits, 14 sites | **3** | 10 | 10 | 0 |
| Skewed digits, 14 sites | **0** | 7 | 10 | 0 |
| Pathology, 8 sites | 6 | 8 | 10 | 0 |
| Pathology, 3 sites | 0 | 0 | 2 | 0 |
| The reference task, 400 sites, only seed 0 | 1 of 1 | | 1 of 1 | 0 |

Bold figures miss the target. In 3 of the first row's 10 flipped runs, an honest site was named too. In the digits' first rounds every site learns the label frequencies, on which
shuffled labels agree best of all. No tested limit separates the first row completely: some honest sites are as far from the others as a site with random labels.

## Cost

`alternatives/agreement_cost/` times the two functions inside the workers, against their whole CPU time. The machine was heavily loaded.

| Model | Share of the workers' CPU time |
|---|---|
| The pathology runs, 11,064 parameters | **2.1%, 2.1%** |
| `tuvara --scale 0.02 --sites 28`, where most chunks are sampled | **3.5%, 2.7%** |
| `tuvara --scale 0.3 --sites 14` | 0.4% |

Decoding into a reused buffer cut the sampling in the second row from 0.44 to 0.24 s. Copying the sample out of the fold's own decoding would remove most of the rest, and was not built.
The leader takes 0.05-0.09 ms for each of 10,000 sites with 8 blocks, and 0.13-0.15 ms with 30, without the network and its write of 4 to 11 MB to etcd. It first waits
3 ms for each update, so that this follows the offers of the new version.

## The quarantine

It is one field of the site's record, checked where a read-only site is refused. An accepted update skips that check when it is resent, so it cannot be lost, and `site update`
already has the audit entry and its replay in a restore. `python -m tests.deterministic --quarantine` detects both an ignored quarantine and one that refuses a resend.
Its seeds 0-39 passed, with 233 node faults and 68 voids.
