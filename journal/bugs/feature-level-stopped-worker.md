# The feature level rose past a stopped worker

**Found by** an independent test of the documented limits, by a model. A worker of 0.2.0 that was stopped before a rolling upgrade was refused when it started.

**Cause.** Only the memory of the leader that had seen the worker held the level.

**Fix.** The lost workers in the observations, which leaders of 0.3.0 already store, hold the level until they return or are revoked. New leaders store them at level 1 too.

**Test.** `tests/deterministic/test_feature_level.py`.

**Open:** the case as found. A leader of 0.2.0 removes a stopped worker from the placement and stores nothing else, and neither `federation.json` nor `replica.json` lists workers. No later leader can know of it; a new etcd prefix would be empty too. The upgrade steps now start every worker first.

**After a restore,** another independent test found, the level rose before any worker had started. It now stays while no worker is known. Below the highest level, a snapshot also lists the workers as lost ones, and a restore keeps them. A backup from a leader of 0.3.0 lacks that list, so the workers that report first decide. The test is `test_restored_snapshot_keeps_the_feature_level_until_the_workers_start`.

**No replica has evidence in the two open cases.** Compare a cluster with the stopped worker and one in which that worker was never started. The level must stay in the first and rise in the second.

| Source | Why it is the same in both |
|---|---|
| Issued credentials | `init` and `node add-worker` sign them offline. No replica hears of one before the worker calls. |
| etcd | A leader of 0.2.0 overwrites the placement, and its old revisions are compacted. A snapshot of 0.3.0 omits it. |
| Manifests and ledgers | They have no field for workers. |
| The other workers | The routing is in their memory, and the upgrade restarts them. |
| `nodes/` in the federation's directory | It lists the worker in both. It is also on an operator's machine, which takes no part in raising the level. |

Holding the level for every directory in `nodes/`, or until an operator confirms, would stop ordinary upgrades with a spare or retired machine, and with them the fixes that need the level. The worker cannot be admitted below the level either: it refuses the new fields in the leader's requests. Its refusal names the release to install, and loses nothing.
