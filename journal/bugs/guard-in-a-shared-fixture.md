# A test of held progress depended on the tests before it

**Found by** a model that ran a part of `tests/torch_adapter/test_held_progress.py`. After only the test of 16-bit rounding, the LBFGS test's update of norm 62 was refused as `norm_outlier`.

**Cause.** A module's tests share one cluster. The rollback between them resets the values, but not the guard's norms, and work stealing changes which tests precede one.

**Fix.** That cluster has `max_norm_ratio = inf`, like the adapter's other shared ones. `test_outlier_progress.py` tests the guard on a cluster of its own.

**Test.** `pytest tests/torch_adapter/test_held_progress.py -k 'not_carried_to_another or lbfgs'`
