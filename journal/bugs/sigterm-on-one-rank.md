# SIGTERM on a rank without the client lost the steps

**Found by** an independent test of the loops, by a model, with Lightning. Tests then showed it in both loops, under DDP and FSDP2. A scheduler that preempts one machine signals only its ranks.

**Cause.** Only rank 0's signal ended all ranks at a boundary. Another rank left alone, after 10 s or at the end of Lightning's batch. Rank 0 then failed in a collective, which counted as any exception.

**Fix.** Such a rank sets a flag in the process group's store. Rank 0 reads it at a boundary twice a second, and ends every rank as after its own signal.
If the program or the trainer handles the signal, that rank sets another flag, and a leaving rank 0 takes its own error for the signal's effect. The boundary's checksums still decide what is sent.

An independent test of that fix, by a model, found three faults.

| Symptom | Cause | Fix |
|---|---|---|
| A regression: with a handler on rank 0 only and a signal to all ranks, `SystemExit` preceded the program's checkpoint. | Rank 0 took up the others' flag. | It takes up none after its own SIGTERM. The other ranks leave after 10 s, as in 0.4.0. |
| Under FSDP2 with steps of 8 s, the steps were dropped. | Rank 0 read the flag just before it was set, and the next boundary followed the other rank's timeout. | The reduction that each FSDP2 boundary has for Ctrl-C carries the flag too. |
| After a handled signal and a `break` on all ranks, the steps went to `unsubmitted.safetensors`. | The flag was set only on leaving, possibly after rank 0 had read it. | It is set at the first boundary after the signal. A signal between the last boundary and the `break` kept that race; see below. |

**Rejected by reasoning.** Under DDP, a reduction in each step would make rank 0 wait for every other rank's host. Calling rank 0's own handler could run it twice.

**Not run.** With NCCL, a rank's exit may block rank 0 instead of raising there. The steps after a handled signal are then still lost.

**Cost.** One read of the store every 0.5 s on rank 0, and a clock read in each step. On two CPU ranks under DDP, the median `finish_step` of a tiny model took 0.65, 0.68 and 0.65 ms,
against 0.64, 0.64 and 0.62 ms with 0.4.0, alternately.

**Tests.** `tests/torch_adapter/test_sigterm_on_one_rank.py`.

## Three later faults

**Found by** a later independent test of the loops, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| Under FSDP2, all ranks got SIGTERM, only rank 0 had a handler, and the program continued for over 10 s. All 33 or 34 shared steps were dropped. | After its own SIGTERM, rank 0 ignored the others' flags. Their timers then ended them inside a step, while rank 0 was in a collective. | Each boundary restarts every rank's timer, and the first one 10 s after the signal ends all ranks. If none follows, rank 0 leaves with the others at a common call of a sharded module. |
| A handled signal between the last boundary and `break` left the steps in `unsubmitted.safetensors`. | The race above. | The signal handler sets the flag, before it calls the program's. That helps only if it runs before rank 0 leaves. |
| In `join_federation`, SIGTERM on rank 1 during the wait for a version had no effect for 58 s, until `timeout`. | Rank 1 was in one Gloo broadcast, in which no Python handler runs, and rank 0 read no flag. | None. An attempt was undone; see below. |

**Not chosen.** Exiting when a timer is "nearly due" needs a prediction of the next step's duration, and with long steps it precedes the program's checkpoint again.
Restarting only the other ranks' timers would drop the steps in a long validation, and later than before: up to 33 s after the signal, when `torchrun` has killed the job.

**Cost.** With a handler on rank 0 only, an FSDP2 job now exits up to 23 s after the signal instead of 13 s, if its boundaries stop just before the tenth second.
The boundary's reduction has four integers instead of two. On two CPU ranks of a loaded machine, the median `finish_step` of a tiny model took 2.4, 1.7 and 2.6 ms, against 2.1, 3.2 and 2.5 ms before, alternately.

**Still open.** If no boundary follows the signal within 10 s, rank 0 does not learn of the others' exit, and FSDP2 drops the steps.

**Tests.** In the same file. The second fault's expected failure did not order the signal before rank 0's `break`, and so became a race; its replacement has a barrier between them.
Without it, that test still failed in 1 of 3 runs: a `break` on rank 0 that precedes the other rank's handler is an ordinary `break`.
The README lists that case. It has no expected failure, because a test that forces the order only shows a signal after a `break`.

## Undone: ending the wait for a version

**The attempt** ([patch](../alternatives/sigterm_in_version_wait.patch)). In a load, the other ranks polled the broadcast every 5 ms, so that their handlers ran.
A thread on rank 0 read the flag during the fetch, and raised `SystemExit` there. No timeout started in that wait, after a first version had let a long wait use up the program's 10 s.

An independent test of it, by a model, found three regressions. Their causes are by reading.

| Symptom | Cause |
|---|---|
| Under `torchrun`, after SIGTERM on rank 1 and a worker's restart, an accepted update did not commit within 100 s. | Rank 1 exited at once. The launcher's SIGTERM then killed rank 0 in the exit hook's persist, where the default action applies again. |
| DDP deadlocked if rank 1's DataLoader worker got SIGTERM 0.1 s before the ranks. SIGKILL lost the held training. | PyTorch's SIGCHLD handler raised in the polling loop. `run_and_broadcast` took that for the owner's error, and so the ranks entered different collectives. |
| Of three DDP ranks, the one without a signal, other than rank 0, exited with 1 instead of 143. | `_copy_error` turns the owner's `SystemExit` into a `BlockfedError`. |

The original bug costs only time, and two of these lose work. So the attempt was removed whole, and the bug is listed again. No repair was tried.
The wrong guess was that handlers can run in that wait without further effect: every other signal's handler then runs there too.

The attempt's test of that timeout is in the patch. Without the attempt, it fails if the signal is sent as rank 0 starts its fetch, and passes
with a delay of 1 ms, 1 s or 1.1 s, exactly as before all three fixes (one run each). By reading, a signal before rank 1 enters the broadcast starts its timeout, which the wait then uses up.
The test is restored with its signal ordered after rank 1's entry, and compares the deadline instead of sleeping. Another checks that all ranks exit with 143 after the wait.

That window is not 1 ms, but all of the program's code between the last boundary and the wait. A later independent test, by a model, sent SIGTERM to all FSDP2 ranks in 3 s of such code, with a handler on rank 0 only, and the version arrived 18 s later.
Rank 1 exited after the load, and rank 0 failed in Gloo before the program's checkpoint, as in 0.4.0. No step was lost. No fix was attempted; `tests/known_issues/test_sigterm_on_ranks.py` has the expected failure.

## Two older faults, still open

The same test found these, also before the fixes of the three later faults. No fix was attempted, and release 0.4.0 was not run.

| Symptom | Cause, by reading | Suggested fix, untested |
|---|---|---|
| Under FSDP2, with a handler on rank 0 only: SIGTERM to all ranks, a boundary 3 s later, and then 15 s without a boundary or a module call. All shared steps were dropped. | Rank 1 leaves alone after 13 s, and rank 0 ignores its own timeout. | Keep rank 0's exit due, and leave at its next module call. |
| DDP deadlocked in the wait for a version if a SIGUSR1 handler on all ranks raised `RuntimeError`. | Rank 1 takes its handler's exception for the owner's error, and calls `broadcast_state` while rank 0 still sends that error. | Keep a handler's exception until the owner's whole result has arrived. |
| It also deadlocked if a SIGTERM handler on all ranks called `barrier`. | Rank 0 runs the handler at once, and the others defer it until the load ends. | None. |

**Tests.** The expected failures of `tests/known_issues/test_sigterm_on_ranks.py`. The first calls the timer's function itself.
For the deadlocks, each rank raises its own signal at a fixed point, and the handler lowers the process group's timeout to 2 s.
