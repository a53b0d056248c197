# A vote did not notice a changed frozen base

**Found by** an independent test of the recorded limits, by a model.

**Symptom.** A version committed although one file of the frozen base was overwritten on two replicas. After the third
crashed, it could not be exported.

**Cause.** A process read the base once, and then relied on the scrub.

**Fix.** A vote compares each file's change time with the one before its last read, and rereads those that differ. A
sector that decays changes no time, and remains the scrub's to find: a vote cannot read gigabytes.

A vote that rereads the whole base was measured later: 0.93-0.99 s for each GiB instead of 2-3 ms, in three alternating runs on a loaded machine.
That would add about 13 s to each commit over a 7B model. It was not kept, because every version shares the base: a declined vote saves no data, a
sector can still decay just after the read, and the only gain is a repair within a round instead of a pass of the scrub. **That case stays open.**

**Cost.** One `stat` for each chunk of the base, in each vote and every 5 s: 23 ms of CPU time for 4,000 chunks.

**Test.** `tests/replica/test_frozen_base_store.py`.
