# An idle named operator lost every replica's address

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** While every replica moved in turn, `node announce` listed nobody, and an idle viewer's directory then reached no replica.

**Cause.** The leader dropped the digest of the addresses from an operator's adoption, and the command listed only sites.

**Fix.** From feature level 5, the operator's record has that digest, and the command lists it like a site.

**Cost.** After the upgrade, an operator is listed until its directory is refreshed once.

**Test.** `test_announcement_lists_an_idle_named_operator`.
