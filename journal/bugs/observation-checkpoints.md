# A new leader continued from outdated observations

Found by a review of the documented limits, by a model. Both faults were shown on the table with an in-memory store, not on a running cluster.

| Symptom | Cause | Fix |
|---|---|---|
| A deposed leader's late write replaced a shard of its successor, such as the lost workers. | Checkpoints had no fence. That was chosen when only the dashboard read them, but the feature level and `authority retire` now do. | A term's first write is fenced, and stores the epoch. Each later one compares that key, so it still shares no lock with a commit. |
| With rounds shorter than a checkpoint pass, a site's last contribution was an older one. | A new leader read only the last round's ledger. | It reads back over twice the duration of a pass, for at most 16 versions. |

**Rejected.** Comparing the shard's old value doubles a transaction of up to 1 MiB. Comparing the leader key fails whenever the leader writes anything else.

**Tests.** `tests/coordinator/test_observation_checkpoints.py`.
