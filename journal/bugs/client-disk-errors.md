# A disk fault or a fork gave the wrong error

**Found by** an independent test of the client, by a model.

**Symptom.** With a read-only disk, `wait()` raised for ever although the update had counted. A full disk at the egress
log raised no `OSError`. A forked child's exit deleted the directory of its parent's named fetch.

**Cause.** The outbox's clean-up was part of the outcome; the log's error had one base class; and the child ran the
directory's finalizer.

**Fix.** A failed clean-up is logged, and the next client repeats it. A failed write of the log is also an `OSError`.
Only the creating process deletes a temporary directory.

**Cost.** None.

**Test.** `tests/cluster/test_retries_and_timeouts.py`, `tests/client/test_temporary_files.py`.
