# One nested hyperparameter stopped all rounds

**Found by** an independent test of the limits, by a model.

**Symptom.** After `config set` with 196 nested lists, each leader exited at its next commit, also after the value's removal. `Operator.change_settings` delivered NaN as a string.

**Cause.** pydantic parses 200 levels, and a ledger nests the audit entry deeper than the request. The encoder wrote NaN as a string before the leader validated it.

**Fix.** `check_new_values` refuses more than 32 levels and non-finite hyperparameters, in the configuration file, the operator and the leader. The leader also decodes
each action, inside a ledger, and each commanded state before it stores them. The limit is not in the `Hyperparameters` type, because stored manifests with up to 195 levels must still open.

A stopped cluster recovers by the upgrade: reading the state removes a deeper value, and the pending audit entry keeps it as text.

**Cost.** A state with hyperparameters is parsed once more when it is read.

**Test.** `tests/control/test_setting_values.py`.
