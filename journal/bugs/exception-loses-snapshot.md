# An exception lost the snapshot and all held rounds

**Found by** independent tests of the loops and the site, by a model. Ctrl-C just after a snapshot left nothing of 50 steps; after four held rounds, 1 of 41 steps counted.

**Cause.** The exit closed the client, which cancelled the encoding, and saved nothing because the module may be in the middle of a step.

**Fix.** The snapshot's buffer is always consistent: it has the offered values, or those of the last merge. `Merger.save_snapshot` waits for the encoding and saves
it on every exit that has not saved the module. A limit no longer reallocates that buffer. Ctrl-C and the program's own SIGTERM handler are delayed while it is written.
`SystemExit` from a handler that was installed inside the block is recognized by its traceback; wrapping that handler would break one that calls its predecessor.

The same path saves a job whose later steps have NaN values, and one on Python 3.12.0 to 3.12.2 that cannot start its upload thread at the interpreter's exit.

In `join_federation`, held progress is saved apart from the round, and `unsubmitted.safetensors` omits it. Otherwise `blockfed submit` and a running loop could both send it.

**Tests.** The `test_exception_*` tests and `test_handler_from_inside_the_block_submits_the_progress` in `tests/torch_adapter/test_saved_progress.py`.
