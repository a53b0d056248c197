# The mask service served revoked keys

Found by an independent test of the servers' documented limits, by a model.

**Symptom.** A reissued replica's old key sealed round 10^9 with no envelope. Every later round held its blocks, also after a
restart. A revoked worker's key read the mask sums of later rounds.

**Cause.** The mask nodes' router checked no revocation, and a seal accepted any higher number.

**Fix.** The leader sends each change of the revocations to every mask node. They are stored in the service's etcd, and read
again for each request that needs a quorum anyway. A node that has loaded a seal still serves its sums without a quorum, by the list that it last read.
A seal also needs one valid envelope whose base is within the largest possible `max_staleness` of its number.

**Rejected.** Allowing a seal without an envelope for the next number only: a loop of such requests reaches any number.
Five existing test cases used an empty seal as their set-up, and now seal one valid envelope, or store that seal directly.

**Tests.** `tests/masks/test_revocations.py`, and `test_a_round_number_that_no_site_supports_is_refused`.
