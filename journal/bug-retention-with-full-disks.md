# A lower retention could not free full disks

**Found by** an independent test of file systems, by a model. Three equal disks filled in one round. After `config set retention.recent_versions=1` nothing was deleted, and `round close` timed out.

**Cause.** Only a commit applied the retention settings, and a commit needs space. With no free block, etcd stopped too.

**Fix.** `config set` applies a key of `[retention]` at once, after selecting the best versions with the pending reports. A replica stores no chunk in the last 2% of its disk, at most 256 MiB, which stay for etcd and the records.

**Test.** `test_lower_retention_frees_the_disk_without_a_commit`, and `test_chunks_leave_a_reserve_on_the_disk`.
