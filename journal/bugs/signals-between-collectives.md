# A signal that reached two ranks at different collectives lost the steps

**Found by** `python -m benchmarks.interrupted_jobs DIRECTORY 4 8101`. The seed fixes the jobs but not the timing, so a repetition showed neither failure.
A run of only these set-ups did: 2 of 32 Lightning jobs hung, and 3 of 40 FSDP2 jobs lost their steps. The same jobs lost nothing after the fix.

| Symptom | Cause | Fix | Test in `tests/torch_adapter/` |
|---|---|---|---|
| A Lightning job with DDP hung after SIGTERM. | Lightning 2.6's handler broadcasts in the training group. If it runs before a step on one rank and after it on another, that broadcast pairs with the gradients' reduction. | The callback installs the handler without the broadcast. Lightning's own broadcast before each batch still ends every rank. | `test_sigterm_inside_a_lightning_step_submits_the_steps` |
| Under FSDP2, Ctrl-C dropped the steps since the last snapshot. | One rank raised before a collective that another had entered, so no gather could follow. | Ctrl-C waits for the next boundary, where the ranks add their flags and raise together. It still takes effect at once in the owner's waits for the cluster, whose error every rank receives. | `test_sigint_between_boundaries_keeps_the_steps_of_every_shard` |

A terminal's Ctrl-C also ends a `DataLoader`'s workers, so an exception while it is pending counts as its effect, as after SIGTERM.

**What that run found next.** The owner's Ctrl-C became a `BlockfedError` on the other ranks, which now raise `KeyboardInterrupt` too. And with another seed, one rank still raised alone, at the end of `finish_step`.
The only cause found is a signal between `_deliver_signals`' decision and its call of the handler, which `test_sigint_during_the_delivery_of_signals_waits_for_the_other_ranks` reproduces.
Ctrl-C also has to wait in a job's first step, whose restore of held blocks has a collective (`test_sigint_before_the_first_step_raises_on_every_rank`).
The stricter oracle showed a second Ctrl-C, 0.1 s after the first, ending the exit's wait for persistence; it is now ignored there for 10 s too (`test_repeated_sigint_does_not_interrupt_the_exit_handlers`).

**Still open.** A rank that leaves by `sys.exit`, by a handler that raises, or by a signal to only some ranks that no boundary follows within 10 s, can leave another in a collective. A signal to all of them [no longer does](signal-in-a-sharded-validation.md).

| Attempt | Result |
|---|---|
| End the blocked collective, so that its rank takes the ordinary exit | In PyTorch 2.13, none of `abort`, `shutdown` and `destroy_process_group`, on either rank, ends a Gloo collective. Only the peer's exit does. |
| Send the shards from the barrier's thread | [Undone earlier](late-rank.md), for private blocks. Shared ones also need that rank's optimizer modes, edits and frozen base checked, and a rank that is one step ahead has no common boundary. |
| A rendezvous before each forward pass (not built) | Ranks may validate different numbers of batches while the root stays unsharded, which it would hang. |

**A wrong guess.** The first test of the hang signalled both ranks inside the optimizer's step, and passed without the fix: blockfed delays handlers there until `finish_step`, where the two broadcasts pair.

**Rejected by reasoning.** Calling a program's own handler on a rank without the signal could run it twice, so only Python's default handler is shared.

**Cost.** Under FSDP2, one reduction of an integer through the host in each step. On two CPU ranks of a loaded machine, the median `finish_step` of a tiny model took 2.6, 1.8 and 1.9 ms, against 1.4, 1.0 and 1.3 ms
with 0.4.0, alternately; that includes this release's copy of the private shards. Without a boundary, Ctrl-C takes effect after 10 s instead of at once, and Python prints and ignores it if `break` leaves `join_federation` first. The Lightning fix replaces a private method.

**The benchmark's oracle** accepted every ignored `KeyboardInterrupt`, but failed to parse a traceback with an empty line. It now accepts one on each rank, only in a job that got a second Ctrl-C,
and only without a frame of blockfed, as in PyTorch's exit handlers.
With seed 9311 it reported the documented error of a rank that waits in `submit` for one that has ended alone. It accepted that message there for a time, which [hid a regression](error-of-a-waiting-rank.md). After a review, by a model, a signal to one FSDP2 rank no longer excuses lost steps. Seed 9401 passed so, with 72 jobs.
