# One broken link between workers stopped commits or voided the round

**Found by** an independent check of client histories, by a model. With 2 machines of 8 processes, nothing committed for
186 s. With one process each, the only holder of the accumulators was suspended and the round was voided.

**Cause.** Each failed transfer suspended one process, by default the callee, which in a copy is the source. A replay
that could not read its chunks changed nothing.

**Fix.** A second failure between two machines that blames another process suspends a whole machine. The first still
suspends one process, because a killed process must not move its whole machine's chunks. A source with the only copy of
an accumulator or a persisted chunk is kept, and its receiver is suspended.

**Test.** `tests/deterministic/test_partial_faults.py`: the two `test_broken_link_*`.
