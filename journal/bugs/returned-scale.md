# Refused content stays refused after a roster change is undone

Found by an independent test of secure aggregation, by a model.

**Symptom.** A mistyped weight limit changes the scale, an update is refused, and the limit is corrected. The same content from the same base is then refused again.

**Cause.** A masked update's ID covers its parameters. They are the first ones again, so the submission is a retry, and gets the stored outcome.

**Fix.** After a refusal for its scale, the content gets an ID that is derived from the refused one. That refusal asks for a new submission, and already led to a new ID
while the change lasted. The site recognizes it by the start of its detail, which is the same in release 0.3.0.

**Considered, and not built.**
- A new ID after every `invalid_envelope`: a retry of an update that was refused for another cause could then count, which breaks P7.
- A digest of the roster in the ID: an exact undo restores it too.

**Test.** `test_refused_update_can_be_submitted_after_its_scale_has_returned`.
