# An independent test of the data path

Release 0.4.0 changed how replicas store versions, how workers receive and sum uploads, how sites verify downloads, and the leader's
handling of updates and silent workers. A model that wrote none of that code tested it on real processes, as each part was merged.
The load average was 30-200 on 32 cores, so no time was checked except that rounds resume within 180 s.

## The one bug

`restore --survivor` promises that a corrupt file comes from the other source. With packs (96af344), it resolved each chain of steps
inside one directory. After a backup of version 0, two int4 rounds, and one inverted byte in the survivor's snapshot, it gave up
versions 1 and 2 with a warning, although the backup had that snapshot. Release 0.3.1 restored both, and so did the run without the
inverted byte. The case came from reading the diff. d30736d fixes it, and `tests/control/test_stored_steps.py` covers it.

## Dense updates under faults

The history checker's updates are sparse, and its runs have no restore or upgrade. `alternatives/data_path_test/run.py` has six
site processes whose dense deltas are a function of the site and the base. It recomputes every version in float64, with Nesterov,
Adam, staleness, holds and the ternary residual. The members come from the ledger, and are compared with the outcomes that the sites
received. Each fetch and each later export must equal the version's first export.

One site sends a 100,000-fold delta in every fifth round, unless updates are masked. Two site processes have release 0.3.1. From seed 11 on, two use a proxy that
splits, delays, corrupts and ends their streams. The model has 3-13 MB, in chunks of 16 KiB to 2 MiB.

| Seeds | Commits | Subject | Faults and commands | Rounds | Counted updates |
|---|---|---|---|---|---|
| 4, 8 | 0608afd, 1eb7daf | Any fault | 29 | 295 | 1,433 |
| 5, 17 | 0608afd, 569ad80 | Disks, rollbacks and restores, with lossy steps | 51 | 280 | 1,428 |
| 9, 11 | ddaafa4, a85444d | Uploads; the second with 42 sites | 51 | 265 | 2,516 |
| 7, 18 | 8846898, 569ad80 | Secure aggregation | 51 | 218 | 987 |
| 12, 13, 14 | a85444d, 300b941 | Rolling upgrades from 0.3.1, one masked, with 43 changes of a node's release in both directions | 25 | 413 | 2,008 |
| 15, 16, 19 | c5a7ed3, 569ad80 | Ternary | 77 | 322 | 1,625 |
| All | | | 284 | 1,793 | 9,997 |

None showed a violation by the product, in 10,660 fetches and 1,289 repeated exports, most of them with every worker killed. They include 28 rollbacks,
14 restores, 56 changes of the encodings, 20 damaged disks, 12 series of erased ones, 10 full ones and 6 old ones.

## Other runs

| Run | Size | Result |
|---|---|---|
| `data_path_test/degenerate.py`, seeds 101-104: one replica, recurring chunks and cyclic steps, retention down to one version | 500 versions, 347 interrupted transfers | Every value exact |
| `blockfed fetch`, `submit` and `version export` of 32 MB, each killed after growing delays and repeated | 12 rounds, 258 signals | Each update counted once |
| Steps with subnormal values and signed zeros, rebuilt by the C kernels and by NumPy; without ternary also by 0.3.1 | 14,796 steps | Equal digests |
| `blockfed.testing.faults`, seeds 9101-9103: extended; two combined, one of them with int8; one mixed with ternary | 69 faults, 2,427 updates | No violation |
| `benchmarks.loop_faults`, seeds 9201 and 9202 | 247 versions, 10,913 counted steps | One false alarm |
| `tests.deterministic`, 40 seeds from 910,000 and 100 from 920,000, in each of its four modes | 3,419 node faults | No failure |

The false alarm was a step from before a rollback, whose next update also preceded that rollback. c0ee64f corrects the rule.

## Mistakes of the harness

- Seeds 1-3 and 6 are not counted. The harness omitted an extension's documented effect on the weight, expected a restored version one number too
  low, and expected the faulty site in a masked run. In seed 5 it missed a refusal for a rollback that arrived during `close()`.
- A seeded bug, which drops the residual when the download becomes lossless, first passed: the tolerance for ternary uploads hid it. With
  `--exact-uploads` it gives 18 violations, and the real code none (seed 19). Of a ternary step itself, only the signs are compared.

Not tested: power loss on real disks, a really full file system (a limit on the file size replaces it), five replicas, and models whose
steps fill several packs in one version.

## The changed tests

Every existing test, mutation and checker rule that changed between 503cbf7 and 6349986 was read. No fault test has a looser limit, timing,
workload or seed. These require less than before, each because the design changed:

| Check | Difference |
|---|---|
| `Auditor.is_disk_minimal` | A pack passes with one needed payload. `test_chains.py` does fail without the compaction of sparse packs. |
| `Auditor.is_disk_complete` | A version that is no longer recent needs no steps. |
| The guard's tests | A limited count keeps up to 200 medians, such as 98.5% of a block's weight in place of 80%. |
| `test_steps_before_a_new_modality_are_not_sent` | Its replacement expects the steps since the snapshot to be carried. |
| `check_steps`, only with ternary downloads | It ignores changes to an earlier step, so it cannot see one that is repeated or undone. |

## Earlier totals

`docs/guarantees.md` had these totals of earlier runs: 970 seeds of the simulation with 5,695 node faults ([accepted-updates.md](accepted-updates.md#runs)),
and four mixed, extended fault runs with 131 faults and 7,298 updates ([promise-check.md](promise-check.md)). None had a violation.
