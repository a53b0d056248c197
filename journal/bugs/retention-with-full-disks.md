# A lower retention could not free full disks

**Found by** an independent test of file systems, by a model. Three equal disks filled in one round. After `config set retention.recent_versions=1` nothing was deleted, and `round close` timed out.

**Cause.** Only a commit applied the retention settings, and a commit needs space. With no free block, etcd stopped too.

**Fix.** `config set` applies a key of `[retention]` at once, after selecting the best versions with the pending reports. A replica stores no chunk in the last 2% of its disk, at most 256 MiB, which stay for etcd and the records.

**Test.** `test_lower_retention_frees_the_disk_without_a_commit`, and `test_chunks_leave_a_reserve_on_the_disk`.

The check takes 5-6 µs for each chunk. Writing 100 chunks of 2 MiB, alternately on an overloaded machine, took 1.60, 1.85 and 1.87 ms of CPU time for each
with 0.3.0, and 2.09, 2.01 and 2.02 ms with the check.
