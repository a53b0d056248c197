# A refused `accept-loss` accepted an outdated disk

**Found by** an independent reading of the operator's tools, by a model.

**Symptom.** By reading: the leader marked its outdated disk as accepted, and then refused the number.

**Cause.** The handler validated last.

**Fix.** It validates first. A replica that does not lead cannot validate the number.

**Cost.** None.

**Test.** `tests/replica/test_recovery_routes.py`.
