# Workers exceeded a small machine's memory without an alert

**Found by** an independent test of the recorded limits, by a model.

**Symptom.** Two workers with 384 MiB and a model of 64 MiB peaked at 437-460 MiB.

**Cause.** Only the leader knows a worker's shard, and only the worker knew its machine's memory. A lower default for
staging is no fix: 16 MiB of it peaked at 430.

**Fix.** A worker reports its machine's memory, and `status` applies the sizing rule to the processes of each node.

**Cost.** One sum over the chunks for each status.

**Test.** `test_processes_that_exceed_their_machines_memory_raise_an_alert`.
