# A waiting FSDP2 rank's error hid the error that ended the job

**Found by** `benchmarks.interrupted_jobs` with seed 9311, as an unexpected `BlockfedError: another rank has left the loop`. The oracle was first changed to accept that line. That was wrong.

**Which jobs.** Those under FSDP2 in which one rank ends by an exception or `sys.exit` while the other waits in `submit`, or at the end of a round or of a continuous block.

**Symptom.** With release 0.4.0, the waiting rank failed with Gloo's error once the other process had ended. [The wait in the store](steps-at-an-exit.md) made it raise at once, while rank 0 was still saving.
`torchrun` then ended rank 0 before it printed its traceback, and named the waiting rank as the root cause. With 120M parameters, the program's `ZeroDivisionError` was nowhere in the output; with 0.4.0 it was.

**Fix.** The waiting rank first leaves the loop, so that the shards are saved. It then waits in a collective that the other rank never joins, and raises with Gloo's reason. The oracle's exemption is deleted.
Seeds 9311, 57021 and 57023 then passed, with 72 jobs each. So did 36 jobs that were all planned to end this way.

A review, by a model, noted that the oracle's pattern for Gloo then matched this error in any job, even after the timeout. It now accepts it only with a closed connection, on the rank that the plan did not end, in an FSDP2 job that one rank ends.

**Found beside it.** In a continuous block, a rank that left by an exception did not switch a schedule-free optimizer to the mode of the load. If rank 0 left by `sys.exit` at the same boundary, it committed
shards of two modes: 0.75 and 0.875 for equal training. Every rank now switches. A rank that waits at the block's end also counts as an orderly exit, so rank 0 submits the steps instead of dropping them.

**Rejected by reasoning.** Raising the other rank's exception is impossible, because a generator sees only `GeneratorExit`. A silent `SystemExit` would satisfy the oracle and still hide the traceback.

**Cost.** None in a step. If the other process continues, as after a `break` on one rank, the error comes 31 s later. A save that outlasts that wait can still lose the traceback, but not the steps.

**Tests.** `test_waiting_rank_raises_after_the_failed_process_has_ended` and the next two in `tests/torch_adapter/test_sharded_exits.py`.
