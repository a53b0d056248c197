# A metric's name controlled the terminal

Found by an independent test of membership, by a model.

**Symptom.** `version show`, `version compare` and `site log` printed escape sequences and line breaks unchanged.

**Cause.** Only the logs escaped them.

**Fix.** Tables, CSV cells, alerts, error messages and the egress log use the logs' function, `escape_text`. Refusing such names would not cover stored ledgers.

**Tests.** `tests/operations/test_operator_input.py`.
