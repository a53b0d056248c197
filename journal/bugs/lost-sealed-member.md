# A lost member of a sealed round holds its blocks (open)

Found by the deterministic simulation, and listed by an independent review of the documents, by a model.

**Symptom.** An accumulator and its backup are lost after the seal, and one member is offline without a persisted update. Its blocks are held in that round, so the other members' updates of them do not count.

**Why it remains.** The mask sum of the sealed set may have been released. A second sum without that member differs from it by exactly that member's mask, and the
servers may have kept its masked update. Nothing can prove to the mask service that they have not. Waiting instead lets one hospital stop the federation ([sealed-round.md](../sealed-round.md)).
The PyTorch loops offer the held progress again in the next round.

**Test.** `tests/known_issues/test_masked_sums.py`.
