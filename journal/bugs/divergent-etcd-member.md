# An absent replica voted with the log of a lost history

**Found by** an independent test of the operator's tools, by a model. Two replicas started from snapshots, and a late witness suspended them. After `accept-loss`, the third returned on its old disk. With one other replica down, `config set` was confirmed and later lost. If the lost history had a higher Raft term, the healthy majority lost its quorum.

**Cause.** Only a disk whose start a witness had blocked abandoned the absent ones. Otherwise the absent member stayed a voter, and acknowledged indexes that both histories use. The generations that an accepted loss raises hid the conflict from both sides.

**Fix.** Before it skips the lost numbers, the leader removes each etcd member that does not answer with the raised generation, which proves that its replica has read the acceptance. The stored loss makes a later term repeat that step. A removed member rejoins as a learner.

**Rejected, by reasoning.**
- Rejoining whenever a peer has a raised generation: a crash of all replicas after only one has raised it would leave no quorum to join.
- Marking the absent disks as abandoned: a member that was cut off, not stopped, could vote before its next exchange of identities.

**Cost.** A healthy replica that is absent during the command rejoins too. Below feature level 3, every member that answers is kept.

**Test.** `test_member_that_misses_an_accepted_loss_loses_its_vote`. The two cases as found pass, but take four minutes each and are not in the suite.

**A return before the decision.** Another independent test, by a model, started the absent replica during the suspension. It led on its own etcd state beside the suspended leader, or cost the others their quorum. A suspended leader therefore removes the members that do not answer as soon as its term starts: `test_member_that_is_absent_during_a_suspension_loses_its_vote`.

**A return before the witness.** A third independent test, by a model, started the absent replica before the witness. It answered, so it kept its vote, led beside the suspended leader and confirmed a `config set` that was lost. At feature level 3, the leader now also compares states (`/v1/etcd/hash`): the peer commits a write, and hashes each key with the revision of its last change. A member with another hash is removed at once, and one that cannot reply after 10 s. Values are not hashed, so two histories that changed the same keys at the same revisions look equal. Test: `test_member_that_returns_before_a_suspension_loses_its_vote`.
- The first attempt used etcd's HashKV, for which the JSON gateway of 3.4.16 answers 404.
- With the comparison alone, the case as found still failed: the leader that had stored the loss deferred to the others, and the divergent one confirmed a change before the next term. That leader now starts the next term at once. The case then passed twice of two. It takes over two minutes and is not in the suite, so no test there covers this step.

## A return without any witness

Until a witness reported, that member could still lead. The cause is that a generation is a counter: the old disks count past what the absent replica has seen, and nothing then shows the fork.

**Fix.** A disk that starts without some peer stores a random marker with its next generation (`start_markers.py`). Markers travel with the generations, so whoever has seen a later generation without the marker has seen another copy. Two such identities are never merged. A member that has a divergent peer, and no majority of agreeing ones, runs no etcd, and rejoins only through a peer that proves a quorum. That also covers a member whose ID the old disks do not know. The markers are keys of the existing `seen_generations`, because the check precedes etcd, which holds the feature level, and 0.3.0 refuses a new field.

A member that was paused instead of stopped ran for another 0.6 and 1.0 s in two runs. Neither lost a change, but a replica now also withholds etcd's replies after 10 s without an agreeing majority, until it has asked its peers again.

**Rejected, by reasoning.**
- Letting a leader prove that a majority reads its election record: two histories from one snapshot can reach the same record, and a divergent follower would still acknowledge entries.
- Refusing etcd's replies while no majority of supervisors answers: an exchange syncs a file, so slow disks would stop a working cluster.

**Cost.** If the side with the old disk is a majority only by an empty disk, neither side gets a quorum, and the operator must restore.

**Open,** by the code. Nothing is compared while only etcd's peer ports connect, which has an expected failure. A replica of 0.3.0 writes no marker, only the last 32 of each disk are kept, and a suspended virtual machine's clock may not count the 10 s. The leader's comparison of states remains for those cases. It needs a quorum, which a divergent member with a higher Raft term prevents until it is stopped: `test_divergent_member_without_a_marker_does_not_depose_the_raft_leader` is an expected failure.

**Tests.** `tests/metadata/test_start_markers.py` and `test_divergence.py`. The helper of `test_divergent_member_rejoins_only_after_an_accepted_loss` raised the old disks' generations before their start, which no process does; it now raises them afterwards. The test of the comparison still disables the markers that way, and failed 3 of 20 runs in an independent test, by a model, when the lost history had the higher term. Its old disks now restart until they have reached that term, and it passed 24 of 24.

**A healthy member's pause,** found by the same independent test. A replica that paused for 5 s as a suspension started was removed, and the loss of another then ended the quorum. With the markers, the leader can wait 10 s for an absent member at feature level 3: `test_member_that_is_briefly_absent_during_a_suspension_keeps_its_vote`. A longer absence still costs the vote.

## The markers hid a loss

**Found by** an independent test of recovery, by a model. Two replicas ran on snapshots, and the only current one returned. It discarded its etcd data and joined them. `health` passed without a confirmed setting, or served a version number with other weights. Before the markers, its higher generations had stopped the old disks.

**Cause.** Divergent identities are never merged, so those generations were dropped, and the majority counted as right. The section above had listed that as a cost, although it broke a guarantee.

**Fix.** A divergent member is a witness (`DiskEvidence.record_fork`). The leader suspends the service, and no peer admits that member, unless its history is abandoned: by a restore, or by a loss that was accepted after the last one in its own generation. Followers pass the fork on (`/v1/etcd/fork`), because the member may not reach the leader. This also holds after the old disks have passed its generations, and for one old disk beside a long-absent replica. The mask service has no suspension, so there a divergent peer's higher generation stops the old disks, as before the markers.

**Rejected, by reasoning.** Stopping the old disks of replicas too: it covers only a return within the snapshots' age, and leaves no leader for `accept-loss`.

**Cost.** A fork suspends the service even if the minority had no change of its own. Until the decision, the majority has no spare voter.

**A paused replica's revision.** Its store kept the highest revision of the lost history, and refused the replies after the rejoin until etcd had reached it. Revisions are now compared only within one history.

**Tests.** `test_returning_current_replica_suspends_the_outdated_majority`, and the tests of forks in `tests/metadata`. Three tests there had expected the silent rejoin; they now require a refused admission first, and then accept the loss.

## The witness's versions, and a peer of 0.3.0

**Found by** an independent test of the suspension for a fork, by a model.
- The suspension named the majority's latest version. `accept-loss` with that number committed the witness's numbers again, because the witness reported them only after its admission.
- A replica of 0.3.0 admitted the witness, which discarded its etcd data. If that replica led, `health` passed without a confirmed setting.

**Fix.** Before each request for admission, a divergent member sends its own fork and its highest version to `/v1/etcd/fork`. It asks only the peers that confirm, which 0.3.0 cannot. An accepted loss must include that version.

**Cost.** A leader of 0.3.0 still serves without the lost changes, while `health` fails: `test_leader_suspends_for_a_fork_during_an_upgrade[False]` is an expected failure. The suspension can name the majority's number between the exchange of identities and the report. A version that the witness holds only as a candidate is not counted.

**Tests.** `test_suspension_for_a_fork_names_the_highest_version_of_the_witness` and `test_divergent_member_asks_no_peer_of_release_030_for_admission`.

The verdicts on that test's leads are in [the review](../review-recovery.md#leads-about-forks).

**A pause just after a commit,** found by a later independent test, by a model, in 2 of 3 runs. The witness reported the version of its last read of etcd, one below
its disk's, so `accept-loss` with that number wrote a second record 3. It used that read because a vote could store the other history's records, and so raise the number after each acceptance.
A restart defeated that precaution, since it reads the number from the disk.

A vote now passes the same check as etcd's replies, `confirm_history`, so a divergent replica declines it. The witness can then report every version that it knows as committed.
If no peer answers that check within 1 s, or a suspended virtual machine's clock has not counted the pause, a vote can still raise the number. By the code, that costs a second suspension, and no number is used twice.
Counting candidates was rejected by reasoning: an early vote leaves one that never committed, which would suspend the service again after a correct `accept-loss`.
The case as found then named version 3 in 4 of 4 runs. The tests are in `tests/deterministic/test_witness_number.py`.

## The quorum of five

With two of five members removed, two replicas confirmed an operator's change. Two simultaneous rejoins had the same effect, also in 0.3.0, because an admission removed the second member before etcd refused its learner.

**Fix.** Before a removal from an even number of voters, a missing member gets a placeholder: a voter that never starts (`voters.py`). That addition never raises the quorum. An admission removes nothing while another learner stays.

The leader also counted answering supervisors as the remaining majority, so below feature level 3 it could remove a voter that the quorum needed. Each must now commit a write.

**Tests.** The two `test_quorum_of_five_replicas_stays_three` tests, and `test_supervisor_without_a_running_voter_permits_no_removal`.
