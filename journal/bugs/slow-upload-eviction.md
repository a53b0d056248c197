# Slow uploads were evicted as stalled while they moved

Found by two independent tests of the servers, by a model.

**Symptom.** At 1.5 Mbit/s, with budgets for one update, 0 of 2 updates were accepted in 150 s. After a worker's restart, slow sites sent up to 1.89 times their update.

**Cause.** Only a whole chunk was progress, and a site divides its link among several streams.

**Fix.** 32 KiB of a chunk are progress too, but not after a refused or repeated chunk or 16 aborted ones, until a new chunk is staged.
The same tests then had 2 of 2 accepted in 80 s, and at most 1.33 times the bytes (one run each).

**Cost.** One dictionary entry for each chunk in transfer. Its CPU time was not measured.

**Test.** `test_partly_received_chunk_is_progress`.
