# Sites starved at a leader's limit of open files

**Found by** an independent check of the recorded limits, by a model.

**Symptom.** With a limit of 64 files and 130 polling sites, some had no acceptance after 90 s.

**Cause.** A free descriptor went to whichever site connected next, so the wait had no bound. A site also competed anew for each
of its connections, against all the sites that only polled.

**Fix.** While descriptors are exhausted, each sweep admits only the sites that were refused first, as many as the reserve has descriptors.
A site keeps its position until it has had a long poll. One that has not retried for 3 s delays no other.

**Still open.** The order is fair, but a turn of the queue stays slow. In two runs on a machine with a load average near 90, the median site took
43 and 50 s. The last took 78 s in the first, and in the second about a tenth of the sites missed the 90 s. Keeping a site's position until a poll
expires was no better in two runs, and was dropped.

The wait has two causes. Each admitted site holds a descriptor for a poll of 5 s, so even in virtual time 20 free descriptors admit only 360 sites
in 90 s. And each refusal costs a handshake: with 130 sites the leader used 27-33 s of CPU time instead of 6, so the real wait depends on the machine's load.
[Answering polls for a commit at once](../alternatives/short_polls_at_file_limit.patch) moved the last site from 58-72 s (three runs) to 50 and 57 s, at load averages of 90-150
and without alternation. It keeps the handshakes, and the whole test took longer, so it was dropped. `tests/known_issues/test_availability.py` has the expected failure.

**Cost.** One sort of the refused sites each second. A descriptor can stay free until an eligible site retries. Nothing changes below the limit.

**Test.** `tests/transport/test_file_limit.py`.
