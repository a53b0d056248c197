# The cost of the fixes of 0.4.1

`blockfed simulate tuvara --scale 0.2 --rounds 2` on 32 idle vCPUs of an AMD EPYC, alternating with 0.4.0. Each figure is the median of a run's two rounds.

| Release | Turnaround p99, s | Server CPU, s |
|---|---|---|
| 0.4.0 | 20.6, 19.1, 18.3 | 273, 243, 234 |
| 0.4.1 at d6c45a67 | 18.3, 19.1, 17.9 | 238, 249, 231 |
| 0.4.0, on a busier host | 24.0, 22.5, 21.9 | 276, 247, 250 |
| 0.4.1 at 6dd61064, alternating with those | 23.9, 21.1, 19.0 | 254, 246, 235 |

The ranges overlap. This workload has no PyTorch loop and no evaluations, whose costs are in the bugs' own files.

`python -m benchmarks.step_overhead 256 60` on the same kind of machine, alternating, at d6c2f497. Each figure is the step rate in a continuous loop, relative to that without a site, as the range of a run's three pairs.

| Release | Step rate, % |
|---|---|
| 0.4.0 | 87.2-88.9, 87.7-88.4, 88.6-89.8 |
| 0.4.1 | 81.2-82.2, 80.8-82.2, 81.5-82.1 |

The loop adds 3.4 to 4.1 ms to a step of 16 to 18 ms, against 2.0 to 2.6 ms.
