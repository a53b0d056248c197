# Persistence neither resumed nor saw slow progress

**Found by** an independent test of the client, by a model.

**Symptom.** Behind a proxy that ends tunnels after 7 s, `close()` never persisted. At 30 kB/s it gave up after 30 s
while both streams were sending.

**Cause.** Each worker's share was one request, which counts only at its end, and progress was counted in whole chunks.

**Fix.** A failure halves the worker's batch, and a success adds one chunk. A stream that outlives its own timeout
without an error counts as progress.

**Test.** `tests/cluster/test_slow_persistence.py`.
