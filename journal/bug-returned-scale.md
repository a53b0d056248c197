# Refused content stays refused after a roster change is undone

Found by an independent test of secure aggregation, by a model. Open.

**Symptom.** A mistyped weight limit changes the scale, an update is refused, and the limit is corrected. The same content from the same base is then refused again.

**Cause.** A masked update's ID covers its parameters. They are the first ones again, so the submission is a retry, and gets the stored outcome.

**Considered, and not built.**
- A new ID after every `invalid_envelope`: a retry of an update that was refused for another cause could then count, which breaks P7.
- A digest of the roster in the ID: an exact undo restores it too.

A complete fix needs a revision number of the roster in the protocol of both services. The refusal is reported, and an update from a later base counts.

**Test.** `test_refused_update_can_be_submitted_after_its_scale_has_returned`, an expected failure.
