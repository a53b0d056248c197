# The cost of the fixes of 0.4.1

`blockfed simulate tuvara --scale 0.2 --rounds 2` on 32 idle vCPUs of an AMD EPYC, alternating with 0.4.0. Each figure is the median of a run's two rounds.

| Release | Turnaround p99, s | Server CPU, s |
|---|---|---|
| 0.4.0 | 20.6, 19.1, 18.3 | 273, 243, 234 |
| 0.4.1 | 18.3, 19.1, 17.9 | 238, 249, 231 |

The ranges overlap. The fixes after d6c45a67 are not included. This workload has no PyTorch loop and no evaluations, whose costs are in the bugs' own files.

`python -m benchmarks.step_overhead 256 60` on the same kind of machine, alternating, at c52d18b6. Each figure is the step rate in a continuous loop, relative to that without a site, as the range of a run's three pairs.

| Release | Step rate, % |
|---|---|
| 0.4.0 | 87.7-88.7, 88.5-89.4, 87.6-89.5 |
| 0.4.1 | 80.6-81.4, 81.9-82.9, 80.9-82.8 |

The loop adds 3.2 to 4.1 ms to a step of 16 ms, against 2.0 to 2.5 ms.
