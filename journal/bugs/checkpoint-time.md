# Old weights in a directory passed the check of `--base`

**Found by** an independent test of the client, by a model.

**Symptom.** A trainer failed before it saved, but wrote a log file. `blockfed submit` then sent the previous round's
weights, and the committed offset fell from 0.11 to 0.01.

**Cause.** The check took the newest time of any entry of the directory.

**Fix.** It compares each file that `Checkpoint` reads, unless that file records its base. That also covers a path that
names an index or one shard.

**Test.** `test_newer_file_does_not_conceal_a_shard_older_than_the_base` in `tests/client/test_file_changes.py`.
