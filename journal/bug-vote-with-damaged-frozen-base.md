# A vote did not notice a changed frozen base

**Found by** an independent test of the recorded limits, by a model.

**Symptom.** A version committed although one file of the frozen base was overwritten on two replicas. After the third
crashed, it could not be exported.

**Cause.** A process read the base once, and then relied on the scrub.

**Fix.** A vote compares each file's change time with the one before its last read, and rereads those that differ. A
sector that decays changes no time, and remains the scrub's to find: a vote cannot read gigabytes.

**Cost.** One `stat` for each chunk of the base, in each vote and every 5 s: 23 ms of CPU time for 4,000 chunks.

**Test.** `tests/replica/test_frozen_base_store.py`.
