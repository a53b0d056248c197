# The independent promise check

A model that had written none of the code listed the promises, used the public interfaces on real
clusters, read the core, and then ran the fault tests with new seeds.

## Promises and how each was checked

| Promise | Check | Result |
|---|---|---|
| P1-P9 in [guarantees.md](../docs/guarantees.md) | The history checker, on the runs below | No violation |
| The client's names, keywords, `str` and `Path` arguments, retries, refusal reasons and their precedence | One replica and one worker, K=1, S=0, no norm guard; 13 invalid declarations and 9 invalid tensor sets | Kept. The shape of an empty tensor is not checked, and a ragged list raises NumPy's `ValueError`. |
| Any legitimate model works | Scalar, empty, boolean, 16-bit, subnormal and 3e38 tensors; equal chunks; blocks of only constants, buffers or empty tensors | Fault 5 |
| Calls retry, take `timeout` and name the cause | Two of three replicas killed, paused or partitioned, with and without the leader, under six concurrent calls | 35 of 36 named `no_quorum`; fault 7 |
| Threads, two clients on one directory, fork, Ctrl-C | Four fetching threads during commits; PyTorch loops with `DataLoader` workers that end by `break`, an exception, `exit` and SIGINT | Faults 1, 3 and 4 |
| Commands print JSON, and errors have a non-zero status and no traceback | About 80 invocations, half of them with bad input; the fields of `simulate` and `demo` | Fault 6 |
| A caller verifies the server | Read: `open_stream` checks the node's name before any request. Only replicas and workers get server names, and etcd has its own authority. | Kept; fault 8 |
| Python 3.11 or later | 116 cluster, transport and storage tests on 3.12.1 and 3.13.0, without PyTorch | Passed; fault 2 |
| Flat server memory | Below | Fault 9; not strictly flat |

Not checked here: separate machines, the speed targets, and the dashboard. The assumptions about etcd,
safetensors and pyOpenSSL were reviewed in our code and exercised, but not compared with their source.

## Faults found and fixed

Each but the last has a regression test.

1. **A copied `Version` could give a wrong update.** `deepcopy` and `pickle` copied the number of its
   file descriptor. Once the original was freed, the delta was computed from whatever reused that
   number. A copy now reopens its base.
2. **Replicas leaked every chunk name on Python 3.12.1,** where `pathlib` interns path parts for good:
   143 bytes each, about 330 kB per round of the reference model. The chunk store uses strings.
3. A call after a fork, or from `on_progress`, blocked forever despite its timeout. It now raises.
4. A fetch of the latest version raised `VersionUnavailableError` if another thread overtook it.
5. A mask buffer of `finfo.min` overflowed its weighted sum, which held its block in every round. The
   draft configuration lists it as a constant, and `init` refuses it as a buffer.
6. With `max_norm_ratio=inf`, `status --json` and `config show --json` printed invalid JSON.
7. A timeout on a paused leader named nothing. NumPy integers were refused as version numbers.
8. `node reissue` overwrote the only record of a worker's credential ID, so its old key could never be
   revoked. The ID is now kept.
9. Each TLS handshake fragmented the heap; see below.

## Memory

Three sites, a 16 kB model, and one new client every second round. Resident MB gained from round 250
to round 5,500, in one run each:

| | Leader | Followers | Workers | etcd members |
|---|---|---|---|---|
| Before | 28.7 | 8.4, 14.9 | 1.5, 1.6 | 18-20 |
| After | 9.8 | 4.3, 6.5 | 1.5, 1.5 | 19-21 |

`tracemalloc` and `mallinfo2` showed few live bytes per round, but free holes that grew by 1.2 kB per
connection: `recv` allocated 256 KiB for each handshake message and shrank it. With 16 KiB, the holes
were 2.3 MB after 6,000 connections, against about 9 MB. Wrong guesses: cyclic garbage that waits for a
full collection, the resizing of the table of interned strings, and glibc's thread cache.

The leader still gained 1.6 kB per round after round 1,000, and no bound was shown. By design, a replica
keeps one digest per version. The rest is mostly holes; asyncio's TLS reads for etcd allocate and shrink
in the same way, but that cause was not tested.

## Three replaced tests

| Change | Verdict |
|---|---|
| The commit audit excused every file that was ever flipped on a replica | Too weak: it also excused a vote after the replica had deleted the file. It now excuses only a flipped file that was on the disk during that vote. 1,200 schedules with bit flips pass. |
| Simulated uploads wait for the interim reply | As strict: `HttpNetwork._post` does the same, and replies can still be lost after it. |
| The site memory test trains without gradient temporaries | As strict for the client: every parameter still changes, and the limit is the same. It no longer covers fragmentation by a real backward pass. |

`tests/deterministic/test_regressions.py` now replays a deposed leader's commands. It fails if either the
workers' or the replicas' epoch check is removed.

## Fault runs

With the native extensions, on one 32-core AMD EPYC virtual machine that had other load. The faults are
drawn from the types in `python -m blockfed.testing.faults run --help`: kills, pauses, partitions, and
erased, old, corrupt or full disks, among others. No run was repeated.

| Commit | Seeds (replicas) | Faults, without nested ones | Updates | Fetches | Violations |
|---|---|---|---|---|---|
| 445dca4 | 7101, 7103 (3); 7102 (5) | 135 | 3,160 | 3,786 | 0 |
| 37ad0f7, after the fixes | 8201, 8203 (3); 8202, 8204 (5) | 232 | 5,367 | 6,320 | 0 |

On 37ad0f7, deterministic seeds 700,000-702,999 had 19,834 node faults, 19,307 versions, 55,208 updates
and 378 voided rounds. None failed.
