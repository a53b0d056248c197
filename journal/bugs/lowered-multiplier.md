# A lower multiplier refused masked updates in flight

**Found by** an independent test of secure aggregation, by a model. A persisted or running masked update was refused as
`invalid_envelope` after `site update`.

**Cause.** The signed weight was compared with the site's current multiplier.

**Fix.** `multipliers/SITE` records each lowered multiplier with the latest version, and an update may have any that was
in force since its base. Exempting only granted uploads would miss one that is masked but not declared yet.

**Test.** `tests/deterministic/test_accepted_updates.py`:
`test_masked_upload_keeps_the_multiplier_that_it_was_masked_with`.
