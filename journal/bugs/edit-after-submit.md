# A checkpoint that was loaded after `submit` was sent as held progress

**Found by** an independent test of the loops, by a model. Other sites had moved a block by 1.0, and the next version had 0.5.

**Cause.** The next round copied the progress from the module.

**Fix.** `RoundProgress` copies the offered parameters in `submit`, to an unnamed file, while the upload runs. That copy is also what every exit
saves, so SIGTERM in a load loses nothing, and it is tied to the update in the outbox, so a caught `TimeoutError` is no longer logged as a refusal.
A host copy would break the bound of one copy in memory; the outbox's payloads may be lossy or masked. The first version of the file write went through a
staging buffer, and exceeded the limit of `test_memory.py` by 3 MB; contiguous host tensors are now written directly.

**Cost.** CPU time of `submit` for 128 MiB, alternately on a loaded machine: 0.43, 0.46 and 0.45 s against 0.32, 0.36 and 0.33 s in 0.3.0.
A step over 300 small tensors took 2.6, 3.7 and 2.9 ms against 2.7, 2.1 and 3.1 ms, which is within the noise.

**Tests.** `test_values_that_are_loaded_after_submit_are_not_offered`, `test_update_that_follows_a_caught_timeout_is_not_called_refused` and
`test_sigterm_in_a_load_keeps_held_progress`.
