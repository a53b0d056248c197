# A restore lost a running site's adoption for good

**Found by** an independent test of the operator's tools, by a model. After the restore of a backup from during a rotation, `authority retire` said that a site with the new certificate would be locked out.

**Cause.** A running site reports only when the offered digest of the announcement changes. The restore lost the report, and kept the digest.

**Fix.** After a loss, the offered digest also covers the cluster ID and the lost numbers. Sites only compare it with the previous one, so those with 0.3.0 need no upgrade.

**Test.** `test_running_site_repeats_an_adoption_that_a_restore_has_lost`.
