# The cost of the fixes of 0.4.1

`blockfed simulate tuvara --scale 0.2 --rounds 2` on 32 idle vCPUs of an AMD EPYC, alternating with 0.4.0. Each figure is the median of a run's two rounds.

| Release | Turnaround p99, s | Server CPU, s |
|---|---|---|
| 0.4.0 | 20.6, 19.1, 18.3 | 273, 243, 234 |
| 0.4.1 | 18.3, 19.1, 17.9 | 238, 249, 231 |

The ranges overlap. This workload has no PyTorch loop and no evaluations, whose costs are in the bugs' own files.
