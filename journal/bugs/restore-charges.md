# A restored site spent its privacy budget twice

**Found by** an independent test of the documented limits, by a model. After `restore --survivor` and a restore of the site's directory, a version held 18 steps of a budget of 10.

**Cause.** Charges were only in etcd, so the restore kept the survivor's versions with the backup's charges.

**Fix.** Each replica merges `budgets/` into `charges.json` when it sees a new version, and the restore merges that with the backup's. This needs no new field in a ledger, so it works at feature level 2. If the copy ends below `--highest-version`, the restore names the sites.

**Test.** `test_survivor_supplies_the_privacy_charges`.

If the cluster's disks and a site's directory are all lost, no copy of the later charges exists.
