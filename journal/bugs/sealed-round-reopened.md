# A pause or an enrollment blocked a sealed round

**Found by** a test of the limits that the documents admitted, by a model. After the seal, every submit timed out until
the resume or the deadline.

**Cause.** The round was no longer due, but a sealed round accepts no update.

**Fix.** A sealed round stays due, and the pause starts with the next round. Having `round pause` wait for that commit
would hang the command during an outage of the mask service.

**Test.** `tests/deterministic/test_masked_rounds.py`. Its two tests that required the delay now require the commit.

A revocation after the seal now raises an alert, like the other holds of a sealed round.
