# Sites starved at a leader's limit of open files

**Found by** an independent check of the recorded limits, by a model.

**Symptom.** With a limit of 64 files and 130 polling sites, some had no acceptance after 90 s.

**Cause.** A free descriptor went to whichever site connected next, so the wait had no bound. A site also competed anew for each
of its connections, against all the sites that only polled.

**Fix.** While descriptors are exhausted, each sweep admits only the sites that were refused first, as many as the reserve has descriptors.
A site keeps its position until it has had a long poll. One that has not retried for 3 s delays no other.
In one run on an overloaded machine, the median site took 43 s and the last 78 s.

**Cost.** One sort of the refused sites each second. A descriptor can stay free until an eligible site retries. Nothing changes below the limit.

**Test.** `tests/transport/test_file_limit.py`.
