# Saved steps counted again after a restored directory had sent an update

**Found by** an independent test of the connectors, by a model, in the code. A test then showed it.

**Symptom.** A backup has saved steps that the original directory later sends. The restored directory sends an update through `Client`, and its next loop resumed those steps: 1.0 for a carried step of 0.5.

**Cause.** [The check](restored-progress.md) compared only the number of the site's last counted base with the directory's egress log. A later update hid the earlier one, and so did a refused duplicate from the same base.

**Fix.** For each base from the file's to the last counted one, the loop asks the leader which update counted, with the existing `FIND_UPDATE`, and looks for that ID in the log. Bases that are too old to resume are skipped.
The calls follow the round's status, so a continuous loop makes them in the background. Below feature level 5, the earlier comparison remains.

**What failed.** Requiring a logged declaration for every base since the saved steps also drops the steps of a directory that was never restored, if it skips a round and then uses `Client`.

**Rejected by reasoning.** Recording the last counted base at each update would make `start_update` wait for the leader.

**Cost.** Usually one call after a resumed file's update has counted, and at most `max_staleness` + 2, apart from extensions.

**Tests.** `test_update_through_a_client_does_not_hide_counted_steps` and the next one in `tests/torch_adapter/test_replaced_training.py`.
