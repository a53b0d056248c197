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
| A handled signal between the last boundary and `break` left the steps in `unsubmitted.safetensors`. | The race above. | The signal handler sets the flag, before it calls the program's. |
| In `join_federation`, SIGTERM on rank 1 during the wait for a version had no effect for 58 s, until `timeout`. | Rank 1 was in one Gloo broadcast, in which no Python handler runs, and rank 0 read no flag. | In a load, the other ranks poll that broadcast. A thread on rank 0 reads the flag during the fetch, and raises `SystemExit` there. |

**Not chosen.** Exiting when a timer is "nearly due" needs a prediction of the next step's duration, and with long steps it precedes the program's checkpoint again.
Restarting only the other ranks' timers would drop the steps in a long validation, and later than before: up to 33 s after the signal, when `torchrun` has killed the job.

**A wrong first version** counted the 10 s from the signal's arrival. Once handlers ran in the wait for a version, a long wait used up the program's time. No timeout starts there now.

**Cost.** With a handler on rank 0 only, an FSDP2 job now exits up to 23 s after the signal instead of 13 s, if its boundaries stop just before the tenth second. A load ends up to 5 ms later on the other ranks.
The boundary's reduction has four integers instead of two. On two CPU ranks of a loaded machine, the median `finish_step` of a tiny model took 2.4, 1.7 and 2.6 ms, against 2.1, 3.2 and 2.5 ms before, alternately.

**Still open.** If no boundary follows the signal within 10 s, rank 0 does not learn of the others' exit, and FSDP2 drops the steps.
By reading, `is_requested` stays true after a handled SIGTERM on rank 0, so a much later one on another rank does not end a wait for a version.

**Tests.** In the same file. The second fault's expected failure did not order the signal before rank 0's `break`, and so became a race; its replacement has a barrier between them.
A `break` on rank 0 that precedes the other rank's handler is an ordinary `break`.
