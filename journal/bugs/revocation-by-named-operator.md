# A restore forgot a named operator's revocation

**Found by** an independent test of membership, by a model.

**Symptom.** After the loss of every replica's machine, a site that a named operator had revoked since the backup
counted again.

**Cause.** The command wrote `revocations.json` in the operator's directory, and nothing read it.

**Fix.** Before its first call, and before a call that lets a round commit, a session compares that file with the
registry, and revokes each site whose credential it lists. Sending the file to the leader would have let a named
operator revoke any ID, so the session uses the ordinary endpoint. A restore without a survivor names the operators
whose directories may have revocations.

**Cost.** One more request for each command of a directory that has revoked anything.

**Test.** `test_named_operator_repeats_its_revocation_after_the_loss_of_every_replica`.
