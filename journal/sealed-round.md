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
protects nothing, and it was not built. Secure aggregation will need one, at the point where a mask sum is released:
`seal_round` is the one function that such a write must follow.

`SealedRound.build_version` and `seal_round` do no I/O. Only `LeaderContext`'s methods assign its attributes.
