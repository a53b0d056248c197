# SIGTERM on a rank without the client lost the steps

**Found by** an independent test of the loops, by a model, with Lightning. Tests then showed it in both loops, under DDP and FSDP2. A scheduler that preempts one machine signals only its ranks.

**Cause.** Only rank 0's signal ended all ranks at a boundary. Another rank left alone, after 10 s or at the end of Lightning's batch. Rank 0 then failed in a collective, which counted as any exception.

**Fix.** Such a rank sets a flag in the process group's store. Rank 0 reads it at a boundary twice a second, and ends every rank as after its own signal.
If the program or the trainer handles the signal, only the leaving rank sets a flag, and rank 0 takes its own error for the signal's effect. The boundary's checksums still decide what is sent.

**Rejected by reasoning.** A reduction in each step would make rank 0 wait for every other rank's host. Calling rank 0's own handler could run it twice.

**Not run.** With NCCL, a rank's exit may block rank 0 instead of raising there. The steps after a handled signal are then still lost.

**Cost.** One read of the store every 0.5 s on rank 0, and a clock read in each step. On two CPU ranks under DDP, the median `finish_step` of a tiny model took 0.65, 0.68 and 0.65 ms,
against 0.64, 0.64 and 0.62 ms with 0.4.0, alternately.

**Tests.** `tests/torch_adapter/test_sigterm_on_one_rank.py`.
