# A rank could abort at its exit

**Found by** an independent test of the loops, by a model. With delayed Gloo threads, 5 of 129 DDP jobs ended with SIGABRT on the second rank, after `destroy_process_group`.

**Cause.** `RankGroup` and its `InputLog` referenced each other, so the process groups and their threads outlived that call.

**Fix.** The log's callback is a weak reference. `close` cannot drop the groups, because the owner calls it while the ranks still exchange heartbeats.

**The first rank.** Under `join_continuously`, it kept its group too, and aborted in 7 of 128 such jobs. The last transfer ends with an exception
when the client closes, and that traceback formed a cycle which referenced the module. So did an update below `min_example_count`, in both loops.
The loops now delete those futures, and the exit waits up to 2 s for the last transfer's thread.

**Rejected by reasoning.** `traceback.clear_frames`, which can finalize a suspended coroutine, and removing the traceback, which the program may still print.

**Test.** `tests/torch_adapter/test_rank_references.py`.
