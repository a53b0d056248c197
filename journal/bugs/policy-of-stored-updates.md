# A changed policy did not stop every stored update, and a documented telemetry list stopped all

**Found by** an independent test of the site's policy, by a model.

**Symptom.** After an outage left an update in the outbox, the site lowered `epsilon` from 8 to 1. The update was sent, with epsilon 7.99.
A lower `delta` and `fixed_upload_size` were ignored likewise. With `"script_digest"` or `"error_class"` in `allowed_telemetry`, as in the
default file's example, no update was accepted.

**Cause.** Only the ledger's `record_update` compared with the budget, once. `fixed_upload_size` was read only by the encoder. The telemetry
was built from the allowed names, two of which are not figures, and once for all attempts of a completion.

**Fix.** `EgressGuard` compares the update's epsilon with the budget before each attempt. For a resumed update or another delta, it computes that
from the whole ledger. It checks the stored payloads' encodings and widths against `fixed_upload_size`. Each attempt filters the figures anew.

**Not chosen.** Storing each update's charges is exact, but release 0.4.0 would take a ledger with a new field for a damaged one.

**Cost.** A resumed update under differential privacy needs one call of the accountant, and so Opacus. Steps that were charged after the update count
against it, so a lowered budget can withdraw an update that alone would fit.

**Tests.** `tests/privacy/egress/test_policy_keys.py`, `test_stored_update_is_sent_only_within_the_current_budget`.
