# The gap on a task that needs a rare and a common modality

## Problem

Block-wise aggregation fixes the pathology encoder, but not a task that needs slides and reports
together. An earlier study on a different generator scored 0.738 on such a task against 0.817 for
pooled training. The reference generator has the same trap on purpose: the prognosis label depends
on a report finding that no other task uses. The gap came out at 0.10-0.13. The aim was 0.02.

## Attempts

These ran in memory on exploration seeds 100 / 101 / 102, so that the choice was not made on the
seeds that the manual reports. Each row changes one thing, starting from the plain model with default
settings, after 40 rounds. Rerun with
`python -m journal.alternatives.cross_modal_gap --seeds 100 101 102`.

| Attempt | Prognosis AUC | Common tasks |
|---|---|---|
| Pooled data, best checkpoint | 0.930 / 0.906 / 0.916 | |
| The 14 sites by themselves | 0.897 / 0.861 / 0.860 | |
| **Plain block-wise** | 0.831 / 0.795 / 0.784 | 0.941 / 0.939 / 0.938 |
| Pathology sites weigh 400/14 times more, in the trunk only | 0.835 / 0.802 / 0.796 | 0.941 / 0.939 / 0.938 |
| The same, in the report encoder only | 0.894 / 0.857 / 0.862 | 0.940 / 0.938 / 0.938 |
| Site multiplier 10 | 0.896 / 0.857 / 0.862 | 0.937 / 0.938 / 0.936 |
| Site multiplier 30 | 0.898 / 0.861 / 0.867 | 0.931 / 0.935 / 0.932 |
| Site multiplier 100 | 0.897 / 0.861 / 0.867 | 0.925 / 0.928 / 0.922 |
| Modality dropout, 20% | 0.823 / 0.784 / 0.766 | 0.939 / 0.938 / 0.937 |
| Private heads | 0.808 / 0.775 / 0.706 | 0.935 / 0.933 / 0.934 |
| Private heads, projections and trunk | 0.840 / 0.798 / 0.760 | 0.911 / 0.913 / 0.911 |
| A two-layer head in the block that needs both modalities | 0.820 / 0.790 / 0.769 | 0.941 / 0.938 / 0.938 |
| A second projection of the shared report embedding, in such a block | 0.878 / 0.828 / 0.819 | 0.940 / 0.938 / 0.938 |
| A second report encoder, in such a block | 0.892 / 0.858 / 0.856 | 0.940 / 0.938 / 0.938 |
| **A rank-2 branch from the report, in such a block** | 0.889 / 0.860 / 0.851 | 0.940 / 0.938 / 0.938 |
| Nesterov momentum 0.5 | 0.863 / 0.850 / 0.838 | 0.944 / 0.941 / 0.942 |

The two rarity rows locate the cause. It is the report encoder, where 386 sites outvote the 14, and
hardly the trunk, although both were suspected. Nothing downstream of that encoder closes the gap:
dropout, private heads and a deeper head made it worse, and a second projection recovered about half.

Every real fix stops at about 0.86-0.90, which is what the 14 sites reach by themselves. So the rest
of the gap is not dilution. It is slow convergence, and the server optimizer and more rounds close it:

| Combination | Prognosis, 40 rounds | Prognosis, 100 rounds | Common tasks, 40 rounds |
|---|---|---|---|
| Plain block-wise | 0.831 / 0.795 / 0.784 | 0.885 / 0.859 / 0.851 | 0.941 / 0.939 / 0.938 |
| **Branch, Nesterov** | 0.899 / 0.888 / 0.886 | 0.908 / 0.901 / 0.900 | 0.944 / 0.941 / 0.942 |
| Branch, Nesterov with momentum 0.7 | | 0.908 / 0.901 / 0.904 | |
| Branch, server learning rate 2 | 0.897 / 0.888 / 0.885 | | 0.937 / 0.935 / 0.929 |
| Multiplier 10, Nesterov | 0.903 / 0.891 / 0.894 | 0.912 / 0.902 / 0.903 | 0.936 / 0.941 / 0.940 |
| Multiplier 10, server learning rate 2 | 0.905 / 0.893 / 0.895 | | 0.933 / 0.938 / 0.927 |
| Branch, multiplier 10, Nesterov | 0.899 / 0.890 / 0.891 | | 0.936 / 0.941 / 0.940 |
| The 14 sites by themselves, Nesterov | 0.901 / 0.886 / 0.895 | 0.910 / 0.901 / 0.903 | |
| Pooled data with the branch, best checkpoint | 0.931 / 0.905 / 0.916 | | |

## Decision

The reference model uses the rank-2 branch, and the demo uses Nesterov momentum. The multiplier is
0.003-0.008 better on the task, but it costs the common tasks up to 0.008 and gives 14 sites about a
quarter of the weight in everybody's blocks. The branch costs the other sites nothing: they neither
download nor run it. The two do not add up, since they remove the same cause. Per-block rarity
weights were no better than the site multiplier on the task, so the server gets no such option.

On the reporting seeds, through a cluster, the difference from pooled training's best checkpoint is
+0.004 / -0.023 / -0.009 after 40 rounds and -0.001 / -0.008 / +0.004 after 100. On the exploration
seeds it is -0.031 / -0.018 / -0.030 and -0.022 / -0.005 / -0.016. So the aim is met on three seeds
of six at 40 rounds, and on five of six at 100. The pooled baseline is favored: it takes four times
the steps, weighs the tasks equally, and picks its checkpoint on the test patients.

The report encoder here is one linear layer, so a rank-2 branch can express all that is missing. The
counterpart in a large model is a low-rank adapter that only the rare sites train and apply. That is
untested.
