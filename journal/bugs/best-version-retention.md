# Retention deleted the best version

**Found by** independent tests of recovery, of rounds and of the documented limits, by models. `find_best_version` returned version 2, and the next commit deleted it. With `recent_versions = 3`, four early reports displaced a version that the fifth made the best again. A federation's first report arrived after its version was deleted. `restore --survivor` lost a final best version to a provisional one.

**Cause.** Three places selected the best version from different series. The leader's typical site count omitted the daily and pinned versions, which `--best` includes, and it changes with each report. A displaced version was protected only once it was 33 rounds old. The 33 recent versions began with the first report.

**Fix.** `select_retained_versions` serves the leader and the restore, with the series of `--best`. After each metric's optimum, it fills the slots with the Pareto front of mean and site count among final versions, and with the provisional versions that no final one dominates. The default keeps 33 recent versions from the start.

**Test.** `tests/model/test_best_versions.py`; `test_first_report_of_a_federation_finds_its_version` and `test_provisional_mean_does_not_displace_a_version_that_is_no_longer_recent` in `tests/control/test_retention.py`.

Refusing a report on a deleted version would have cost no disk space, but loses the same version. The alternatives rank after every optimum: otherwise one metric's front evicts another's best version. With more alternatives than slots, a later report can still favor a deleted one.
