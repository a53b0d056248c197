# Each loop entry kept its Gloo groups

**Found by** an independent test, by a model. On two ranks, 10 entries kept 50 file descriptors and 30 threads.

**Cause.** Each entry created its groups, and nothing destroyed them.

**Fix.** A loop releases its groups to a pool. At a later entry, each rank writes to the store how many collectives it has started in each
group that it has released without an error. A group is reused only if all those numbers are equal, so no collective of a failed loop is pending in it.
Otherwise the ranks create a group, so only a loop that ends with an unmatched or failed collective still keeps one.

**Rejected by reasoning.** Destroying a group. PyTorch derives a locally synchronized group's name from the number of existing groups, so the next one
would read the old one's addresses from the store, and ranks that leave at different times would name the program's own groups differently.

**Tests.** `test_repeated_loops_keep_no_file_descriptors` and the next one in `tests/torch_adapter/test_data_parallel.py`.
