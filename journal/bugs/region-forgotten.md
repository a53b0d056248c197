# A region that was only down was forgotten

**Found by** independent tests of regions, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A restricted site got `ConfigurationError` instead of waiting, if one worker was revoked while the other rebooted, or after a restore. | A region existed only through its last placement, which omits absent workers, and which no backup has. | From feature level 5, the state lists each regional worker's address, group and credential until its revocation or move. |
| A fetch raised `IndexError` after an extension during a region's loss, and a failover. | The new leader offered the stored routing, which lacked the appended chunks. | It offers no routing that is shorter than the layout. |

Storing only the regions' names was rejected on paper: nothing would tell when the last worker of one is revoked.

**Cost.** About 90 bytes of state for each worker process, and at most 8 entries for each credential in a group. To retire a region, the operator must also revoke
workers that left it long ago.

**A later fix.** An independent test of the core, by a model, read that a worker which changed its address or process count together with its region
kept its old entries, so restricted sites were refused until its revocation. A credential belongs to one machine, so its entries in other groups now end once it runs,
and its old placement no longer keeps the region. A directory that is copied to machines in two regions, against the manual, counts only where it runs.

**Test.** `tests/deterministic/test_region_blame.py` and `tests/coordinator/test_read_routing.py`.
