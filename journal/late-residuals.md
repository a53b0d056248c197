# State in the vote: the ternary residual, and Nesterov's velocity

## Problem

A ternary step has 0.066 M, where M is the model's float32 size. Its residual has M, and each voter had to sync both. So the encoding with the fewest
bytes had the slowest commit. Nesterov's velocity added M in the same way. [commit-path.md](commit-path.md) has the timings of both.

## The residual

| Option | Verdict |
|---|---|
| Copy it after the commit, from its owner alone | One crash would lose it. |
| The second worker computes it again from its backup of the sums | No bytes would move, but a round's closing batch has no backup. |
| **The worker that verifies the step also copies the residual, and the replicas read it after the commit** | Chosen. Each worker receives M / W, which is less than a replica's 0.066 M from 16 workers on. |
| Wait for the replicas' copy before chunks move, or before the next commit | Simple, but the copy takes 8 s at 2.4 GB and 300 MB/s. A failover or a short round would wait for it. |

Both workers keep the residual outside their cache, so that a reassignment does not drop it. The leader asks the replicas to copy it once it has offered
the version, and a vote pauses that copy. The next round waits for the copy only if chunks have moved or the leader has changed.

A residual is lost once a majority of the replicas has asked the workers and their peers for it in vain, and every responsive worker has answered one of them.
The workers of the commit are asked even if the leader has lost them, because a follower may reach them. The next ledger names the chunks.

**No residual is applied twice,** whatever that decision is. A version names one residual for each chunk, and its successor replaces that name.
A copy that turns up later belongs to no current version.

It stays in the vote if the two workers share a machine, if the second one fails, and with several groups. There the other groups need it before the next round, and
their replicas read it inside the region. Making it late there too was not built.

At full size, ternary commits took 3.5, 2.4 and 2.7 s from the start of the finalization; 0.4.1 did not run with ternary. The vote ended after 1.0-1.2 s, and the rest was this second copy: 83 MB
each way between two workers, which starts only with the vote. Streaming it during the finalization, or computing it at the second worker, was not tried.

Tests: `tests/deterministic/test_late_residuals.py` and `tests/faults/test_commit_faults.py`. The history checker follows each residual in float64, and resets it only where a ledger
records a loss that faults of both workers explain. In 168 more runs with random faults aimed at the commit and the copy, 12 lost a residual and none had a violation;
neither had 80 seeds of `python -m tests.deterministic --residuals`.

## Nesterov's velocity stays in the vote

A replica could derive it as `v' = (step / rate + momentum * v) / (1 + momentum)`. That is exact in real numbers, but a published step is rounded, and
the velocity would repeat each rounding error in later rounds. [derived_velocity.py](alternatives/derived_velocity.py) gives the error of the values after
40 rounds of synthetic means, as a multiple of the error with the stored velocity:

| Download, momentum | Derived from the steps | Its own chain of int8 steps | Of int4 steps |
|---|---|---|---|
| Lossless, 0.5 | 1.32 | 2,010 | 36,400 |
| Lossless, 0.9 | 2.13 | 7,980 | 145,000 |
| int4, 0.5 | 1.32 | 1.00 | 1.05 |
| int4, 0.9 | 4.16 | 1.00 | 1.73 |
| Ternary, 0.5 | 1.16 | 1.00 | 1.03 |
| Ternary, 0.9 | 2.01 | 1.00 | 1.07 |

- **The derivation is exact for no encoding.** A lossless step lacks the bits below its base's last one. That error is tiny, but with int4 the factor of 4 applies to a step's whole rounding error.
- **A chain of int8 steps adds no measurable error beside int4 or ternary,** and would cut the vote from 1.13 M to 0.39 M with int4. It was not adopted, because it changes every
  committed value of such a study, and a ternary download would then drop an error instead of deferring it, against P10. It is the next thing to try, with the training runs of [ternary.md](ternary.md).
- A late copy, as for the residual, would keep every bit. But its loss would reset the momentum, which is more than a rounding error.

So a commit with Nesterov still waits until each voter has received M: at least 7.7 s for 2.4 GB at 310 MB/s. That **misses** the target of a third of 0.4.1's time.

## Wrong guesses

- **That only rounds vote.** A restore and `accept-loss` commit copies of the last version, and their votes waited for a lost residual for ever. Such a vote now copies what the peers have.
- **That a checker's alarm meant a lost residual.** One schedule was off by 0.003 in two elements. The probe's initial values and ternary steps were all exact in bfloat16, so a site
  [inferred](input-rounding.md) that it had rounded its base. Ternary probes now start off that grid.
- The same schedules found an older fault. After damage to an archived version's snapshot, a surviving chain could take its place, and nothing wrote the snapshot again.
- **That only failures end a worker.** Two orderly stops just after a commit lost residuals, as the same independent test showed. A draining worker now stays until a majority has them, within its 30 s. That was not enough if the leader crashed meanwhile (9 of 12 timings lost them), so a holder also outlasts 10 s without a leader (0 of 12).
- **That a ledger's claim was evidence.** The checker first accepted any recorded loss. An independent test, by a model, had a leader drop every residual without a fault, and no run failed.
