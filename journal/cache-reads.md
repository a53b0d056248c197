# Reading a version from the site's cache

A `Version` mapped its cache file. If the file was truncated, the next read of a tensor ended the process with
SIGBUS, and the round's training with it. If it was overwritten, `submit_update` subtracted the wrong base.

One fetch of 537 MB on loopback, and a read of every page. Each design alternated with the mapping four times, on a
loaded 32-core machine:

| Design | Seconds | CPU seconds | The mapping in the same run |
|---|---|---|---|
| A copy, with `MADV_HUGEPAGE` | 0.61-0.93 | 1.52-2.65 | 0.29-0.57 s, 0.44-0.78 CPU s |
| **A copy, in ordinary pages** | 0.53-0.58 | 1.19-1.28 | 0.46-0.47 s, 0.73-0.76 CPU s |

Huge pages were expected to be faster, and lost, as they do for [the page cache](site-throughput.md). The copy costs
0.9 CPU seconds per GB. It also takes each chunk's XXH3, which the encoder compares; on a mismatch the site downloads
its base again. Not built: reading each tensor on first use, since `tensors` is a `dict`; and downloading straight into
the model's own tensors, which would remove the copy.

Unfinished fetches were deleted only after a complete one, so they could fill the disk for good. A fetch now deletes
each one as soon as it has reused its chunks, and on ENOSPC the previous version too.
