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
