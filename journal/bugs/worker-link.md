# One broken link between workers stopped commits or voided the round

**Found by** an independent check of client histories, by a model. With 2 machines of 8 processes, nothing committed for
186 s. With one process each, the only holder of the accumulators was suspended and the round was voided.

**Cause.** Each failed transfer suspended one process, by default the callee, which in a copy is the source. A replay
that could not read its chunks changed nothing.

**Fix.** A second failure between two machines that blames another process suspends a whole machine. The first still
suspends one process, because a killed process must not move its whole machine's chunks. A source with the only copy of
an accumulator or a persisted chunk is kept, and its receiver is suspended.

**What failed.** Another independent test, by a model, cut a machine of 8 processes off from four others. Its failures
spread over its processes and partners, so healthy machines were suspended, and the fifth failed assignment voided the
round. The leader now suspends the machine that has failed with more other machines, if two of its running processes
were involved. Each machine also adds one attempt before a void, which delays one that cannot be avoided by a timeout each.

A further test isolated a second machine after the first was repaired. The old failures blamed the first, and the isolated
machine alone stayed eligible. A successful fold now clears its workers' failures, and the last eligible machine is
suspended if it cannot copy from a suspended one.

**Test.** `tests/deterministic/test_partial_faults.py`: the two `test_broken_link_*`, and
`test_machine_that_reaches_no_other_worker_is_suspended_without_a_void`.
