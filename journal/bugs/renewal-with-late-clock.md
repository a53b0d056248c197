# A leader with a late clock renewed a site into an expired certificate

Found by an independent test of clocks, by a model.

**Symptom.** The leader revoked the site's valid key, and the site installed a certificate that had expired.

**Cause.** The validity began at the leader's time.

**Fix.** A replacement never expires before the caller's certificate.

**Rejected.** Refusing such a renewal would block a rotation for good if the old certificate came from a clock that was ahead.

**Tests.** `tests/security/test_authority.py`.
