# Uploads through a buffering proxy timed out while they moved

Found by an independent test of the servers, by a model.

**Symptom.** With 2 MB of buffer for each tunnel at 2 Mbit/s, 0 of 3 updates were accepted in 180 s, and two healthy workers were suspended.

**Cause.** A site saw progress only in its own send buffer, which the proxy empties at once.

**Fix.** A site sends `Prefer: processing`, and the server answers `102` after each 2 s in which it read bytes. Earlier sites do not ask, because they would take it
for the final reply. The same test then had 3 of 3 accepted in 62 s, with 15 MB from each site and no suspension (one run).

**Cost.** 150 uploads of 8 MiB on loopback took 1.47-2.17 s of CPU with 0.3.0, and 1.61-1.67 s now (three alternating runs on a loaded machine).

**Rejected.** A timeout that grows with the bytes sent would delay the detection of a dead worker.

**Tests.** `tests/transport/test_upload_progress.py`.
