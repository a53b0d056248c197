# Three ways in which a launcher or a trainer ends a job lose training (open)

**Found by** an independent test of the connectors, by a model. 0.3.0 has all three. The tests are the expected failures in `tests/torch_adapter/test_trainer_exits.py`.

## SIGTERM to only a spawning launcher

Under `ddp_spawn`, 0 of 46 steps were sent, with a warning. The launcher dies without forwarding the signal. `torch.multiprocessing` has asked Linux to send its ranks SIGINT then,
which ends the block as Ctrl-C does.

**Attempt.** Each loop changed that signal to SIGTERM with `prctl`, and the steps were sent. But a rank whose own SIGTERM handler does not exit then outlived its launcher,
where SIGINT had ended it. Such an orphan would keep its device and the site's progress, so the change was left out.

**Rejected by reasoning.** Treating `KeyboardInterrupt` in an orphan as an orderly exit could send half of an optimizer step: unlike SIGTERM, it does not wait for the step's end.

## `sys.exit(0)` under Hugging Face

0 of 20 steps were sent, with a warning. The `Trainer` has no exception hook, so the block ends at the interpreter's exit, which does not show its status.

**Attempt.** An exit without `sys.last_value`, which an unhandled exception sets, counted as orderly. The steps were sent, but also after `sys.exit(1)`, with which a program
rejects its own training. It was left out.

## Lightning's `ddp` kills a slow save

Without `torchrun`, Lightning polls the other ranks every 5 s, and sends the first rank SIGKILL once one has failed. With 9 s for each `fsync`, no private blocks were saved.

**Attempt.** The other rank waited 25 s at its exit, for a save of 15 s. The first rank was still killed without a file: it waits in a collective, and starts to save only when
that exit closes the connection. A save from another thread could copy half of a step, and was not built.

That test also saw SIGTERM hang two Gloo ranks under Lightning 2.6.6, whose handler broadcasts. It did so in 3 of 4 jobs without the callback too.
