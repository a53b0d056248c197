# A worker that is ten times slower

## Problem

Work stealing was meant to cover slow workers. At full size, with one of 64 workers stopped for 90 ms of every 100, the
version committed after 165 s instead of 43. No step reached its timeout, so the worker stayed. Stealing moves transfers,
but the owner still folds, backs up and answers every `prepare`.

## Options

| Signal | Verdict |
|---|---|
| A shorter command timeout | Not tried: healthy commands take seconds under load, on every worker at once |
| The worker's ingest rate against the median | Not built. Once it throttles admission, all workers receive at about its rate. |
| The balancer's weights | They stop at 0.5, and apply only between rounds |
| **Its reply time against the median of the same command** | Measures what the round waits for, whatever the cause |

The time beyond four medians is summed, at most 3 s for each command and with a half-life of 60 s. At 8 s the leader
suspends one worker. A fold waits for its backup, so the straggler's partner looks late too; the latency of `reconcile`,
which involves no peer, tells them apart. The constants were chosen by reasoning, and not tuned.

## Result

One run with 29 workers committed after 82 s and ended after 116, against about 61 and 99 without the fault. The two
runs have different worker counts, so they give only the order of the gain: about 20 s added instead of 120. Detection
took 44 s, which is the next thing to shorten. Two healthy full-size rounds suspended nobody.

## A lost worker that has already replied

A related wait cost 12 s: a worker was lost just after its reply to a fold, and its partner then waited 18 s to send it
the backup. A command now ends when any of its workers is lost. The new placement came after 11 s instead of 21, yet the
round took 120.1 s against 120.8. These are single runs, and their healthy rounds took 103 and 97 s.

The blame and the times of this note have since [changed](health-table.md).
