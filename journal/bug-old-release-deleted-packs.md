# An old release deleted packs

**Found by** an independent test of upgrades, by a model.

**Symptom.** Releases 0.2.0 and 0.3.0, started on a newer directory without a quorum, deleted each pack as a corrupt
chunk, and committed versions were lost.

**Cause.** They take each name in `chunks/` for a digest, and learn the feature level only from etcd.

**Fix.** From feature level 5, a replica and a restore create a directory `candidates/*.tmp`. Every earlier release
unlinks such names at its start, fails on a directory, and exits with its name, which has the level and the release to
install. Moving the packs would have ended the return to 0.4.0 during an upgrade. No file was found that stops 0.3.0 but
not 0.4.0, so a directory at level 4 has no marker.

**Cost.** None.

**Test.** `tests/compatibility/test_release_marker.py`.
