# A backup omitted the best version, and an unpin deleted it

**Found by** independent tests of the storage and of a whole study, by a model.

**Symptom.** After a report, an exclusion or a revocation without a further commit, as in every finished study, a backup lacked the version that
`--best` exported, and `unpin` deleted it. With over 16 metrics, retention deleted the best version of `stopping.metric`. After the finish, a site's 257th value waited forever.

**Cause.** `best_versions` is a cache that only a commit refreshed. The slots were filled by the metrics' names. The budgets of reports end with a commit.

**Fix.** `change_state` compares the retained versions before and after any change, and selects again if one would be released. That covers pins, names and
leases without a list of commands. A snapshot and a status select too. `stopping.metric` has the first slot. A finished or paused study has no budget per site,
and refuses finally at 32 MiB.

| An incomplete comparison | Fault |
|---|---|
| Keep the former best, as before | Deletes the new best |
| Keep everything, and let each commit read for 0.5 s | A new leader needs up to 33 ledgers for each of 47 old versions. By estimate that takes hundreds of rounds, each of which keeps one more version. |
| Keep every evaluated version after a timeout, and finish in the background (chosen) | A backup during those reads can copy up to 33 more versions |

After a read error, only the versions that need that ledger are kept, so one damaged record cannot fill the disks. The means that an undone exclusion would restore
were taken from the ledgers, which lack a finished study's reports; they are now computed.

**Cost.** A new leader reads one ledger for each old retained version even if no site evaluates. Releasing a version can wait 0.5 s, and a snapshot 2.5 s.
Versions with a revoked or excluded report are summarized twice.

**Test.** `tests/control/test_best_version_retention.py`, `tests/coordinator/test_comparisons.py`, and `tests/deterministic/evaluations.py` in the steering schedules.
