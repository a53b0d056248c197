# One blocked disk or mirror link stopped all persistence

**Found by** a test of earlier reports' leads, by a model. `close()` waited until the commit, and a void then dropped
the update.

**Cause.** Neither fault reached the leader: a failed stream was reported only to the site, and no monitor measured
these disk accesses.

**Fix.** A worker reports its disk as unusable while an access has run for 10 s. After a failed stream it tests the link
to its mirror with an empty request, because the site may have caused the failure, and reports a broken one.

**Test.** `tests/deterministic/test_partial_faults.py`: the two `test_sites_persist_although_*`.
