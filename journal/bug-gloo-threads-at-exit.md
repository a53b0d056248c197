# A rank could abort at its exit

**Found by** an independent test of the loops, by a model. With delayed Gloo threads, 5 of 129 DDP jobs ended with SIGABRT on the second rank, after `destroy_process_group`.

**Cause.** `RankGroup` and its `InputLog` referenced each other, so the process groups and their threads outlived that call.

**Fix.** The log's callback is a weak reference. `close` cannot drop the groups, because the owner calls it while the ranks still exchange heartbeats.

**Still open.** Under `join_continuously`, the first rank keeps its group too, and aborted in 7 of 128 such jobs. The last transfer ends with an exception
when the client closes, and that traceback forms a cycle which references the module. `gc.collect()` before `destroy_process_group` left no thread.

**Test.** `tests/torch_adapter/test_rank_references.py`.
