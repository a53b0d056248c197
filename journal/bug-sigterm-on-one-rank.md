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
| After a handled signal and a `break` on all ranks, the steps went to `unsubmitted.safetensors`. | The flag was set only on leaving, possibly after rank 0 had read it. | It is set at the first boundary after the signal. A signal between the last boundary and the `break` still has that race. |

**Rejected by reasoning.** Under DDP, a reduction in each step would make rank 0 wait for every other rank's host. Calling rank 0's own handler could run it twice.

**Not run.** With NCCL, a rank's exit may block rank 0 instead of raising there. The steps after a handled signal are then still lost.

**Cost.** One read of the store every 0.5 s on rank 0, and a clock read in each step. On two CPU ranks under DDP, the median `finish_step` of a tiny model took 0.65, 0.68 and 0.65 ms,
against 0.64, 0.64 and 0.62 ms with 0.4.0, alternately.

**Tests.** `tests/torch_adapter/test_sigterm_on_one_rank.py`.

## Still open

**Found by** a later independent test of the loops, by a model. No fix was attempted, and neither case was run on release 0.4.0.

| Symptom | Cause | Suggested fix, untested |
|---|---|---|
| Under FSDP2, all ranks got SIGTERM, only rank 0 had a handler, and the program continued for over 10 s. All 33 or 34 shared steps were dropped, with a warning. DDP keeps them. | A regression of the table's first fix. After its own SIGTERM, rank 0 ignores the others' flags in `share_interrupt` and `share_termination`. Their timers then end them inside a step, while rank 0 is in a collective. | Also reduce "this rank's timer is nearly due" at each boundary, and then exit together. Undoing the first fix would let `SystemExit` precede the program's checkpoint again. |
| In `join_federation`, SIGTERM on rank 1 during the wait for a version had no effect for 58 s, until `timeout`. | Rank 1 is in one Gloo broadcast, in which no Python handler runs. Flags are also set and read only at boundaries and on leaving. | Split the wait into short broadcasts, as `wait_on_owner` does without `has_long_waits`. Call `share_termination` between them, and cancel the owner's wait. |

By reading, `is_requested` stays true after a handled SIGTERM on rank 0, so a much later one on another rank should drop the steps too.

**Tests.** The expected failures of `tests/known_issues/test_sigterm_on_ranks.py`. The first passes without the handler, and the second with the signal on rank 0.
