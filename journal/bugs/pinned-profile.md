# Pins were overwritten, or stopped a site after a restore

**Found by** independent tests of the site and of recovery, by models.

**Symptom.** A slow client replaced a newer `profile.json`. After a restore had lost an extension, the next extension
raised `PolicyError` in every call.

**Cause.** The file had no lock, and a missing block was tolerated only in a strict subset of the pinned schema.

**Fix.** The file is merged under a lock. A lost extension moves to `lost_extensions`, and pins are compared by block
and by tensor, so a private tensor cannot return in a shared block.

A lost file also removed every pin. `profile-copy.json` now has the same content, and either file restores the other. A marker, as
for the policy, would stop the site instead. `highest-version.json` cannot serve as one, because a site of 0.2.0 has it without a pin.

**Test.** `tests/client/test_pinned_profile.py`.
