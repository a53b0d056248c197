# Extending a running model

## Problem

A new task head or encoder meant a new federation. Every node read one schema at startup, and a site treated any
other `schema_digest` as a forked history. Release 0.2.0 has that check, and hospitals upgrade late.

## Where the schema lives

| Option | Result |
|---|---|
| A new `schema_digest`, with the schema stored as a chunk | Not built. Every 0.2.0 site would stop with `forked_history`, so the command would wait for the last hospital's upgrade. Replicas, workers, backups, restores and sites would each need a step that fetches and retains schemas. |
| Extensions in etcd | Not built. A replica votes before etcd has them, and a restore from a surviving disk has versions that the backup's etcd snapshot does not describe. |
| **Extensions in every later manifest** | Chosen. Whoever has a manifest can derive its layout, with no request. `schema_digest` and `blocks` keep describing the initial model, and the new entries are in `appended_blocks`, which 0.2.0 ignores. |

The cost is repetition. For an encoder of 200 tensors with synthetic, similar names, a manifest grows by 27.8 kB
(1.0 kB with zlib). Decoding that takes 0.28 ms, and comparing it 0.18 ms (best of 20, on a busy shared machine).

## What happens to the open round

| Option | Result |
|---|---|
| Append the blocks in the round's own commit | The command would wait up to a round, forever if paused, or close the round early and hold blocks. Existing values would change in the same version. |
| Carry the batches into the next round | Saves the resend. But two updates with the same base would have weights 1 and 0.71, depending on their side of the change, and a batch would no longer belong to one round. |
| **Void it, and wait for its sites in the next round** | Chosen. It reuses resends and replays, and the history checker's weight formula stays. It costs one more upload for each accepted site. |

The extra version would have refused every update in flight with `max_staleness = 0`, so it does not count toward that limit.

## Order of the steps

The first plan assigned the new chunks after the commit. In between, the routing would be shorter than the layout, and
a site that fetched or declared a new block would index past it. Withdrawing the routing instead would send all readers
to the replicas, and fail the persistence of exiting sites. The leader now assigns the candidate's layout first. If the
commit fails, the next assignment shrinks it again, and no site ever knew the chunks.

The operator uploads the initial values to one replica, which reserves them against deletion, and the usual vote copies
them. If that replica fails first, the operator's next attempt uploads to another.

## What assumed a fixed layout

Appending keeps every chunk's index and offset. That was not enough:

| Assumption | Consequence | Fix |
|---|---|---|
| A persisted update's footer is at `layout.size` | The updates of exited sites become unreadable | The footer follows the last extension that the file has a chunk of |
| Bit N of `unchanged_mask` is the Nth tensor by name | A new name shifts the bits of updates in flight, and the example threshold judges the wrong tensors | The schema's own order, in which extensions come last |
| A module has every block that its modalities permit | A new head breaks each site's next job | An appended block may be absent as a whole |
| A federation without modalities accepts any key in `example_counts` | Its first modality makes those keys errors | The initial blocks decide |
| A replica indexes steps with the initial layout | Every vote failed. Reading missed this one; the first test on real processes found it. | It selects the manifest's layout |

## Rollback

Removing the new blocks would break sites that have them. Keeping their current values would keep the influence of the
updates that the rollback is meant to remove. They return to their initial values, so the extension's version is pinned.

## Result

In `tests/faults/test_model_extension.py`, 13 sites have an accepted update when the leader is killed during the change.
All 13 count in the next version. In one run, the new task's squared error fell from 1.33 to 0.06 in four rounds, and the
three others from 0.041, 0.102 and 0.011 to 0.0013 or less. That model is linear, and its new loss does not train the shared
layer. It shows that the mechanism works, not how a real trunk tolerates a new encoder.

One further run made 12 extensions under the fault workload, with 8 probe sites and 3 continuous ones. It killed the leader
(6 times, once with its disk), a worker (3) or every node (3) between 20 and 250 ms after the command started. Each command
returned within 12 s. The checker found no violation, apart from its report of blocks that the probe does not know.

Secure aggregation is refused. The mask service holds its own copy of the layout, and must not accept a new one on the
operator's word alone; that needs a hand-over by its organization, which is not built.
