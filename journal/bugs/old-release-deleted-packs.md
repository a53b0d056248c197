# An old release deleted packs

**Found by** an independent test of upgrades, by a model.

**Symptom.** Releases 0.2.0 and 0.3.0, started on a newer directory without a quorum, deleted each pack as a corrupt
chunk, and committed versions were lost.

**Cause.** They take each name in `chunks/` for a digest, and learn the feature level only from etcd.

**Fix.** From feature level 5, a replica and a restore create a directory `candidates/*.tmp`. Every earlier release
unlinks such names at its start, fails on a directory, and exits with its name, which has the level and the release to
install. Moving the packs would have ended the return to 0.4.0 during an upgrade. No file was found that stops 0.3.0 but
not 0.4.0, so a directory at level 4 has no marker.

A second comparison of both releases' start found that they treat every name in the data directory alike. Two options were rejected on paper: a field in
`replica.json` that only 0.4.0 knows, which rewrites the operator's file, and a hard link to each pack, which leaks the space that 0.4.0 frees. Both would
cover only the time from a replica's upgrade to level 5. No later release can protect a directory that only 0.4.0 has opened, so **level 4 stays open**,
with an expected failure in `tests/known_issues/test_old_release.py`.

**Cost.** None.

**Test.** `tests/compatibility/test_release_marker.py`.
