# One worker in a crash loop starved all uploads

Found by an independent test of the servers, by a model.

**Symptom.** One of four workers crashed 5 s after each start. 0 to 2 of 8 updates were accepted in 200 s.

**Cause.** Each process has a new ID, so the leader remembered no crash. Each return moved a share back, and the healthy workers deleted their staged chunks of it.

**Fix.** The leader counts restarts by address, and from the third on suspends the new process if chunks are staged. With a restart every 9 s,
8 of 8 updates were accepted in 73 s, with 22-23 MB from each site (one run). The count is not stored, so a new leader starts from 0.

**What failed.** A drain reset the count. Another independent test, by a model, ended the worker with SIGTERM instead, and
0 or 1 of 8 updates were accepted. A drain now counts if the next start is within 3 minutes of the last, which leaves
rolling restarts alone. The same test found that a suspension of one of two machines left a persisted update with
[one copy](persisted-copies.md).

A suspended worker exited before it had reported its drain, so that counted as a crash. It now waits for that report.

**Test.** `test_worker_in_a_crash_loop_is_suspended`.
