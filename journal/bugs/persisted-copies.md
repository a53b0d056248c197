# A persisted update's copies were never replaced

**Found by** a test of the limits that the documents admitted, by a model. An exited site's update was lost after a
planned migration, after two disk losses 20 s apart, and after the loss of two of three machines.

**Cause.** The copies were checked once, when the site exited. With three machines, both were on a pair whose loss voids
the round.

**Fix.** `copies.py` checks every persisted update after each change of the workers, and has them copy each chunk that
is on one machine, or only on a backup pair. A draining worker's copies do not count, and its drain waits for the check.
The check also runs before `close()` is confirmed, which gives three machines a third copy. The new command depends on
the worker's protocol version, not on the feature level. So does the verification of checksums, which was skipped below
level 2.

A suspended worker was no candidate for a copy, so with two machines `close()` confirmed one copy although both ran. An
independent test, by a model, lost an update that way. Such a worker now gets each chunk that would be on one machine. If
the link between the two was broken, that attempt delayed `close()`: by 12 s in one run with six processes on each. Across a link that
has failed, the wait now ends after 2 s plus the model's size at 20 MB/s, and the check continues in the background. Omitting the
attempt would confirm one copy although the link may have been repaired for most of a suspension. So a model of over 200 MB
still waits for the timeouts. A short probe with one chunk was not built: beside other sites' copies it could time out on a repaired link,
and `close()` would confirm one copy.

**Test.** `tests/deterministic/test_partial_faults.py`: the three tests of persisted copies;
`tests/deterministic/test_persistence.py`: `test_second_close_replaces_corrupt_copies_during_an_upgrade`.

The copying was not timed at full size, where it can outlast a drain's 30 s.
