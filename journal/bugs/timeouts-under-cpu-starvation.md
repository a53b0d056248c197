# Under CPU starvation, no term lasted

**Found by** an independent test of the recorded limits, by a model.

**Symptom.** With all nodes and 40 to 60 busy loops on one core, terms ended on etcd's timeouts, and new ones failed to
start.

**Cause.** The timeouts were fixed. Each one closed a connection, and the next TLS handshake needed more CPU time than
the request.

**Fix.** While a thread spends over half of its time waiting for a core, as Linux reports it, the timeouts of etcd's
requests, the identity exchange, a fenced write and the election grow by the inverse of the remaining share, at most
tenfold. Scaling by etcd's latency would also have slowed every failover between regions. A starved leader beside
healthy followers is still replaced in the usual time.

**Result.** One run of each release at the same time, on separate cores with 40 loops, for 120 s: 0.4.0 ended 15 terms
and committed 4 versions, and this one ended none and committed 12. With 60 loops the term lasted, but the only commit
took 75 s. Counting only new terms misleads: one run without the fix had none, because its term ended and no election
succeeded.

**Cost.** Starved followers replace a dead leader up to ten times later. Other systems than Linux keep the fixed
timeouts.

**Test.** `tests/metadata/test_cpu_wait.py`.
