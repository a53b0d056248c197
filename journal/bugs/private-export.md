# An export lacked a private block, or could not be repeated

**Found by** an independent test of a study's release, by a model.

**Symptom.** After an extension, `fetch --with-private` wrote a file without the new private block. And a version that
it had exported became unavailable once a job skipped it.

**Cause.** The command checked only that a private file existed, and kept no copy of the current values that it had
used.

**Fix.** It requires each of the site's private blocks, and keeps the values as `private-versions/*.exported`. An
ordinary file there would have counted as the last job's version, and made earlier named versions unavailable.

**Cost.** One copy of the private blocks for each such named version.

**Test.** `tests/cluster/test_named_fetches.py`.
