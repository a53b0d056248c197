# Saved steps outlived their charges

**Found by** an independent test of differential privacy, by a model. A job saved 9 of 10 planned steps at SIGTERM, and
`budget.json` was lost. After `--create`, the site published 19 steps and was charged for 10.

**Cause.** The cluster gets the charges only with an update, and the saved files did not name theirs.

**Fix.** Each file in `differential-privacy/` has the ledger's charges under the metadata key `blockfed.charges`, which
earlier releases ignore. `--create`, each trainer and each loop merge them into the ledger. Refusing `--create` alone
would miss a restored `budget.json`, and a second file could be backed up at another time than the progress.
A file of release 0.3.0 has no charges, so `--create` refuses to start a ledger beside it.

**Tests.** `test_saved_training_keeps_its_charges_without_the_ledger` and the next one in
`tests/privacy/test_dp_cluster.py`. Its `reset_ledger` now also deletes those files, so that the other tests still depend on
the cluster's copy alone.
