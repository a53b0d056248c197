# SIGTERM saved blocks that `submit` would not have declared

**Found by** an independent test of the loops, by a model. An encoder that had read only zeros, or was frozen, counted at full weight in the next job.

**Cause.** `join_federation` saved every changed block as trained, and a resumed block is declared without further checks.

**Fix.** Both loops select the saved blocks with `SiteSession.select_trained_blocks`. Before a loop's first `finish_step` or `submit`, its counts are
unknown, so the evidence alone decides. An ambiguous block goes to `unsubmitted.safetensors`.

**Tests.** `test_sigterm_saves_only_what_submit_would_declare`.
