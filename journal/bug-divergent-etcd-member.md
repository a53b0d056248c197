# An absent replica voted with the log of a lost history

**Found by** an independent test of the operator's tools, by a model. Two replicas started from snapshots, and a late witness suspended them. After `accept-loss`, the third returned on its old disk. With one other replica down, `config set` was confirmed and later lost. If the lost history had a higher Raft term, the healthy majority lost its quorum.

**Cause.** Only a disk whose start a witness had blocked abandoned the absent ones. Otherwise the absent member stayed a voter, and acknowledged indexes that both histories use. The generations that an accepted loss raises hid the conflict from both sides.

**Fix.** Before it skips the lost numbers, the leader removes each etcd member that does not answer with the raised generation, which proves that its replica has read the acceptance. The stored loss makes a later term repeat that step. A removed member rejoins as a learner.

**Rejected, by reasoning.**
- Rejoining whenever a peer has a raised generation: a crash of all replicas after only one has raised it would leave no quorum to join.
- Marking the absent disks as abandoned: a member that was cut off, not stopped, could vote before its next exchange of identities.

**Cost.** A healthy replica that is absent during the command rejoins too. With two of five members removed, etcd's quorum is two until one has rejoined. Below feature level 3, every member that answers is kept.

**Test.** `test_member_that_misses_an_accepted_loss_loses_its_vote`. The two cases as found pass, but take four minutes each and are not in the suite.

**A return before the decision.** Another independent test, by a model, started the absent replica during the suspension. It led on its own etcd state beside the suspended leader, or cost the others their quorum. A suspended leader therefore removes the members that do not answer as soon as its term starts: `test_member_that_is_absent_during_a_suspension_loses_its_vote`.

**A return before the witness.** A third independent test, by a model, started the absent replica before the witness. It answered, so it kept its vote, led beside the suspended leader and confirmed a `config set` that was lost. At feature level 3, the leader now also compares states (`/v1/etcd/hash`): the peer commits a write, and hashes each key with the revision of its last change. A member with another hash is removed at once, and one that cannot reply after 10 s. Values are not hashed, so two histories that changed the same keys at the same revisions look equal. Test: `test_member_that_returns_before_a_suspension_loses_its_vote`.
- The first attempt used etcd's HashKV, for which the JSON gateway of 3.4.16 answers 404.
- With the comparison alone, the case as found still failed: the leader that had stored the loss deferred to the others, and the divergent one confirmed a change before the next term. That leader now starts the next term at once. The case then passed twice of two. It takes over two minutes and is not in the suite, so no test there covers this step.
- Still open: until a witness reports and the removal commits, that member can lead. A comparison at each member's start would end that, but would discard the only current etcd data before an operator knows of a loss. We did not try it. Test: `test_divergent_member_rejoins_without_a_witness`.

**Open,** from the second test, with expected failures in `tests/metadata/test_divergence.py`. No fix was attempted.
- The smaller quorum with five replicas lets two confirm an operator's change. It is a cost of the removal, and we kept that because a divergent voter loses confirmed changes.
- A replica that had rejoined since the snapshot has a member ID that the others do not know, so nothing tells it of a removal.
