# The dashboard did not renew a viewer's certificate

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A viewer ran only `blockfed dashboard` during a rotation. `authority status` kept listing that viewer, so `authority retire` waited.

**Cause.** The command opened its own connections without a session, and only a session renews a certificate and stores announced addresses.

**Fix.** It keeps an `Operator` open on the same directory. The forwarder already follows that directory's files.

**Cost.** One more thread, and the announcement polls of any other running command.

**Test.** `test_dashboard_renews_a_viewer_in_a_rotation` in `tests/operations/test_shared_directory.py`.
