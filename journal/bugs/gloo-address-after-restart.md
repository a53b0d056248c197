# A loop's Gloo group read addresses from before a restart

**Found by** a review of the code, by a model, and reproduced with `torchrun --max-restarts` and PyTorch 2.13: `Gloo connectFullMesh failed`, with a refused connection.

**Cause.** `torchrun` keeps its store, and PyTorch gives the group the same name in each attempt. A rank that arrived first read the other rank's old address.

**Fix.** Once every rank has connected, each deletes its address from the store. The same script then passed with either rank 1 s late.

**Limits.** The key's name is internal to PyTorch, and only that of the first network interface is deleted. It remains with `TORCH_GLOO_LAZY_INIT`, or if the job ends while the group is created.
PyTorch's own `init_process_group` failed in the same way, with either rank late. A `PrefixStore` for each attempt avoided both failures.

**Test.** `test_group_reads_no_address_from_before_a_restart`.
