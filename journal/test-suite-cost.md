# The test suite's disk use and time

One run left 26 GB in pytest's temporary directory, and the documentation test timed out at 300 s under load.

## Disk

Each etcd member preallocates two log files of 64 MB, so a cluster with a mask service takes about 500 MB however small its model is. The retention
policy `failed` deletes only each test's `tmp_path`. About 45 module fixtures use `tmp_path_factory`, and each xdist worker that gets a test of the module builds its own.
`--basetemp` also turns off the deletion at the end of a session.

`tests/conftest.py` now deletes a module's directories at its end, unless one of its tests failed. On `tests/masks` and `tests/control`, with two workers and one run each:

| | Peak | Left |
|---|---|---|
| Before | 2,703 MB | 2,523 MB |
| After | 1,346 MB | Under 1 MB |

The peak is now that of the running clusters. Freeing the preallocated blocks under a running etcd would lower it, but the tests would then differ from production. That was not built.

## Time

| Change | Measurement, on an overloaded 32-core machine |
|---|---|
| `src` is compiled before the tests, which takes 2 s. With `PYTHONDONTWRITEBYTECODE`, every node had compiled it again. | CPU seconds to start and stop three replicas and a worker, in three simultaneous pairs: 12.7, 11.4 and 11.9, against 8.9, 8.5 and 8.4 |
| The journal's index is a list of links, not a toctree. The theme had built a sidebar with about 300 entries for each of 357 pages. | One profiled build each: 262 s against 144 s, of which the sidebars took 181 s and 39 s |

## Scheduling

Most slow tests wait for timeouts, so `make test` now runs one process for two cores instead of one for three. Idle processes steal tests (`--dist worksteal`),
the five slowest modules start first, and the linters run beside pytest. On a shared 32-core machine, in one run each:

| | Processes | Tests | pytest's wall time |
|---|---|---|---|
| Before, beside other jobs | 9 | 5,651 | 1,625 s |
| After, beside few | 16 | 5,820 | 832 s |

The changes were not measured separately, and the first run had two processes fewer than the earlier default.
