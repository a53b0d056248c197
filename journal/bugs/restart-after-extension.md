# Workers and leaders with another layout than an upload

**Found by** an independent check of client histories, and two other tests, by a model. After `model extend`, a
restarted worker failed 11 of 12 uploads with `bad_request`. After `accept-loss` of an extension, a staged upload
crashed every leader. A worker that missed an extension could not stage one update.

**Cause.** A worker knows only the initial model until its first assignment, and a leader adopted grants without looking
at their blocks.

**Fix.** The worker answers `stale_grant` if the grant has a block that it lacks. The leader ignores such a grant, sends
an empty assignment before it asks an unassigned worker for persisted chunks, and excludes a worker whose budgets are
below one update, with an alert.

**Test.** `tests/worker/test_upload_handlers.py`; `tests/control/test_model_changes.py`:
`test_restarted_worker_without_chunks_*`; `tests/deterministic/test_accepted_updates.py`: `test_new_leader_ignores_*`.
