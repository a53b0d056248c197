# The trackers and the dashboard disagreed with `version compare`

**Found by** independent tests of a whole study, and of the dashboard in a browser, by a model.

**Symptom.** Old versions kept a revoked site's values. The dashboard gave a rolled-back or thinly evaluated version as the result.

**Cause.** Both read the ledgers' means, which lack later revocations and exclusions, and each had partial corrections of its own.

**Fix.** Both ask the leader for each mean, and the dashboard uses the rows of `EvaluationTable`. They cache an old version's means until a digest of the
revocations, exclusions and requests changes. A tracker cannot delete a value, so a mean without reports becomes NaN.

| Smaller fault | Fix |
|---|---|
| A TensorBoard export deleted another study's, at any depth | It replaces only files of its own layout whose name has the digest of version 0. Files of 0.4.0 have none, and are still replaced. |
| MLflow's file store failed on `loss` beside `loss/train`; a huge integer hyperparameter raised | The later key gets a suffix; the value is skipped |
| An empty version that finished or resumed the study held every block | Its ledger has no blocks, like a rollback's |
| Rows hid errors, disagreement and stale refusals, and kept an undone quarantine | Each is a state or a cause of attention |
| Equal axis labels and hyperparameters; a lost focus | More digits, the differing part, and buttons that are patched in place |

**Cost.** An export makes one request for each evaluated version, and again after a revocation or an exclusion. The dashboard draws only sampled old versions,
reads them for at most 1 s in each refresh, and shows no evaluation below feature level 4.

**Test.** `tests/dashboard/test_results.py`, `test_tracked_means.py` and `test_site_rows.py`.
