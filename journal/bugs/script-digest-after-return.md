# A pending update ended every job after the return to 0.3.1

**Found by** an independent test of upgrades, by a model.

**Symptom.** After the documented restore with release 0.3.1, an upgraded site's jobs failed with
`declaration.script_digest: unknown key`.

**Cause.** The feature level at the update's encoding decided on the field, and a restore can lower the level.

**Fix.** The request is repeated without the field after that very error. The update's ID does not cover it. Using the
profile's level would miss a job that runs through the restore.

**Cost.** One more round trip for each request of such an update.

**Test.** `tests/transport/test_script_digest.py`.
