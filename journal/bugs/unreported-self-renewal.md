# A self-renewal was missing from the audit log

Found by a review of the documented limits, by a model.

**Symptom.** `audit certificates` lacked a certificate that a replica or an operator signed for itself during an outage.

**Cause.** The report was tried once, for 30 s.

**Fix.** The report is a file next to the certificate until a leader has logged it. A replica retries, and so does the operator's next audit. A crash after the leader's write can log it twice.

**Tests.** `tests/operations/test_rotation.py`.
