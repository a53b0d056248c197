# A full staging budget deadlocked all uploads

**Found by** an independent test of the rounds, by a model. No update was accepted for 60 s, until the bases were stale.

**Cause.** A refused chunk counted as progress, so no grant expired. The grants exceeded the budgets in three ways: an
upload that needed both budgets was charged to the disk alone, one that could never fit was admitted, and a lost worker
or disk shrank the budgets.

**Fix.** Only a staged chunk is progress. Each budget pays the other's deficit, and an upload above both is not
admitted. Of uploads that no longer fit, the newest lose their grants once they stall; revoking them at once would
discard minutes of transfer for a disk fault of 15 s.

**Test.** `tests/coordinator/test_admission_order.py` and `tests/worker/test_upload_handlers.py`.

A simulated schedule with small budgets passed without the fix, and was dropped.
