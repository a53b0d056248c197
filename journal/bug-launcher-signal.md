# SIGTERM to only a spawning launcher drops the last steps (open)

**Found by** an independent test of the connectors, by a model. Under `ddp_spawn`, 0 of 46 steps were sent, with a warning. 0.3.0 does the same.

**Cause.** The launcher dies without forwarding the signal. `torch.multiprocessing` has asked Linux to send its ranks SIGINT then, which ends the block as Ctrl-C does.

**Attempt.** Each loop changed that signal to SIGTERM with `prctl`, and the steps were sent. But a rank whose own SIGTERM handler does not exit then outlived its launcher,
where SIGINT had ended it. Such an orphan would keep its device and the site's progress, so the change was left out.

**Rejected by reasoning.** Treating `KeyboardInterrupt` in an orphan as an orderly exit could send half of an optimizer step: unlike SIGTERM, it does not wait for the step's end.

**Test.** `test_sigterm_to_the_launcher_submits_the_steps`, an expected failure.
