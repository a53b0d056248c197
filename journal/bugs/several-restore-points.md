# A restore on every replica never started

**Found by** an independent test of the operator's tools, by a model: each vote was declined as `stale_command`, and `health` passed.

**Cause.** Each restore has its own successor records, and the leader took the first restore point.

**Fix.** The leader asks every replica, and logs which ones to empty. `health` fails while it does not serve.

**Test.** `test_different_restore_points_are_refused_by_name`.
