# Sealing a round

## Problem

The commit read the open round and the settings again after each wait, and relied on the driver running one step at
a time. Any work beside the batches, such as storing finished blocks early, could have mixed two states of a round.
Four modules also assigned the attributes of the leader's context.

## Options

| Option | Gains | Costs |
|---|---|---|
| A final seal in etcd: every leader must commit exactly these updates | Sites could download before the vote ([prefetch.md](prefetch.md)); masked sums are released once | A pause, a revocation or a higher K that returns during the vote would miss the round, against the operator's documentation and ten tests. Losing both copies of an accumulator needs a new rule. |
| A seal in etcd that an operator's command reopens | Nothing today: a candidate that can be replaced must stay secret anyway | One more write in each commit |
| **An immutable snapshot in the leader's memory** | The candidate is a pure function of one value | A new leader seals again, and may include later uploads |

None was timed: they differ by one etcd write.

## Decision

An operator's command may reopen a sealed round, so no site learns a candidate. Under that rule a durable seal
protects nothing, and a plaintext round has none.

`SealedRound.build_version` and `seal_round` do no I/O. Only `LeaderContext`'s methods assign its attributes.

## The durable seal of a masked round

Two mask sums of sets that differ by one update reveal that update. The mask service's own seal prevents that. The
coordinator's seal has another purpose: that no leader ever needs a second set.

| Option | Result |
|---|---|
| No seal at the coordinator | Run in the simulation, and kept as a test. The guess was that a new leader would request a second set. Instead its check found the members' bases already sealed, and it refused all three updates of the round. |
| A field of the cluster's state | Not built. Backups include the state but not the batches, so a restore would find a seal without members. |
| A key with the member list | Not built. The envelopes of 400 sites with 58 blocks can exceed an etcd value, and they are in the batches already. |
| **One more record in the batch log** | It lists only sections. Loading, deletion at a commit and exclusion from backups needed no code. |

A second kind of record discards the accumulators. The members then look unaccepted, so the existing resend and replay
paths restore them. No rule may refuse such a resend, or its outcome would change.

| After the seal | Rejected | Chosen |
|---|---|---|
| A revocation | Count the site: the command would return and its update still enter a version. | Hold its blocks. The other sites lose one round in them. |
| A member stays offline | Wait: one hospital could stop the federation. | Hold its blocks after the extension, [unless its update is returning](bugs/slow-sealed-member.md). |
| A loss long after the deadline, as after an outage of the mask service | The ordinary extension, which has expired by then. Plaintext updates would count in the next round, but sealed ones cannot. | Restart it, three times at most. |
| Uploads for the next round during a resend | Keep them: they cannot be folded, and may hold all staging space. | Drop them. |
| A rollback | Commit the sealed round first, which needs the mask service. | Discard it. Its number and its bases are never used again. |

The mask service checks each envelope three times. The first check saves an upload. The last one finds a site that has left
the roster while the round can still be voided; after the seal it would hold all of that site's blocks.

At first, each site cost the service three requests of its own. Concurrent callers now share the next request, which unlike a
cache cannot return an outdated capacity. `simulate tuvara --scale 0.0005 --secure-aggregation` has 400 sites and almost no bytes:
in one pair of runs of three rounds on an overloaded machine, the servers' CPU time fell from 13.1-20.8 s a round to 10.4-12.3 s.

The first version continued from the seal to the commit with the snapshot from before the seal, and held every block. The
driver now ends its step after the write, so the first attempt and a new leader's take the same path.

The codec detects a wrong mask by a sum above 2^30. Workers also compare the mean with `max_delta`, which is tighter by the ratio
of the weight capacity to the round's weight, and also catches a site that masks excessive values correctly.

## Fault runs with secure aggregation

| Run | Result |
|---|---|
| `tests.deterministic --masked`, seeds 100-299 | One failure, of the auditor: it ignored the record that discards accumulators. |
| The same at 7a1c90e, seeds 1000-1599 | No failure in 2,541 node faults and 2,132 released sets. After seals, 779 updates were resent and 173 lost. |
| `faults run --secure-aggregation --extended --seed 1` at 7a1c90e, 19 faults | Two evaluations were not counted. With 14 sites, the probe's counts exceeded `max_count_ratio`; the run now raises it. |
| The same at fd3b217, seed 2, 52 faults, 1,821 updates | Two updates were refused when the 17th registration changed the scales. |

In that run, the first update with new scales caused the refusal of every accepted one, and a void. It now waits for the next round
instead. An old update that misses its round is still refused: only its site could mask it again. The run now removes a revoked site
from the roster, so the scales stay fixed, and scripted simulations cover their change.

A further run of 8 faults found that a sealed round committed although the operator had just lengthened it: the seal made the round
due, so that a new leader would not wait. The ordinary schedule now applies, at the cost of an idle round in that case.
Its repetition timed out, because the run submitted an update to a round that was paused after its seal. No design allows that,
so the run now checks the pause, closes that round, and uses the next one. It then passed, with 371 updates.
