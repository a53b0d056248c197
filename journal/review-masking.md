# Suspected faults of secure aggregation

An independent test of masking, by a model, left these leads.

| Lead | Verdict |
|---|---|
| A mask sum that outlasts the worker's timeout is cancelled and never cached | Reproduced on `RoundSums`, not on a cluster, and fixed: the computation now outlives its request. `tests/masks/test_sums.py` |
| A retry with a second mask is persisted under the first envelope | Fixed earlier: the leader compares the envelopes. |
| No alert when a sealed member is revoked | Fixed earlier: `sealed_site_revoked` raises one at once. |
| A wrong mask holds its blocks, and nobody can tell whose it is | Reproduced, and open; see below. |
| A registration refuses an update that is not accepted yet | Reproduced. Fixed for `submit_update`, and otherwise open; see below. |
| Before the first placement, the selection of wide chunks assumes unlimited budgets | True by reading, and now harmless: workers [stage such an update alone](bugs/wide-update-size.md). Narrow chunks would cost a first round its precision. |
| The upload stagger ignores wide chunks | Reproduced and fixed: `test_upload_stagger_counts_wide_chunks`. |
| A second client's retry compares its draft's scale, not the stored one, and does not mask again | Reproduced and fixed: `test_retry_of_a_stored_update_masks_again_after_a_registration`. |
| The history checker permitted any power of two as a weight after one hold | Fixed. The limit is removed, and [the checker](review-fault-tests.md) permits no lower weight. |
| A retry's fallback replaces a promoted mask | Reproduced and [fixed](bugs/fallback-masking.md). |

## A wrong mask

Every payload is a valid masking of some values, so a wrong mask can only be told from those values' range, which takes one site's mask or the sum
of a subset. A second sum without the suspect reveals that site's update by subtraction, and the service cannot check the operator's claim that the first was
invalid. A range proof for each value would do it, but is a different protocol. Checksums already cover the outbox, the network and the workers' disks, so
it takes a fault during the masking itself, or malice. `tests/known_issues/test_masked_sums.py` has the case.

## A lost or revoked member

The others' updates of a sealed round can be unmasked only with the sum of their own masks. Once a worker has read the sum of all members' masks, the difference is the omitted member's mask,
and the operator, who may have kept its payload, has its update. The service cannot check a claim that a payload is lost, nor can the operator's revocation waive a site's secrecy.
So no second sum is possible after the first read. Moving the others to the next round is such a second sum, with new members that the operator can choose.

| Option, not built | Why not |
|---|---|
| Replace a seal until its first sum is read | Workers read the sums directly after the seal, and a loss shows during that step. The leader already omits a member that is lost or revoked before the seal. |
| Count a revoked member's sealed update | It commits an update that the operator has just revoked, perhaps as poisoned. |
| Wait for the lost member | One offline site would stop all rounds. The leader waits for a limited time. |

## A change of scale

A payload is known only modulo 2^32 units. A coarser scale needs the carry out of each masked word, which depends on the mask, so no server can convert it. A lone update
cannot have a sum of its own. Only the site can mask again, and `Client.submit_update` now does, because its caller's tensors are still valid
(`test_submit_update_masks_again_after_a_registration`). These were not built:

| Option | Why not |
|---|---|
| Keep the seed, and mask the outbox again | The site promises to keep no seed, and an exited site would still lose its update. |
| A fixed capacity for 10,000 sites, with [wide](wide-masked-sums.md) chunks | Every chunk would be wide, and a sum with a 0.3.0 site would be 1,000 times as coarse in a small federation. |
| Keep the old capacity while the real weights fit | It only postpones the change if the limits are near the real counts, and refuses the updates beyond the capacity when many sites start at once. |

## A lower weight limit

An independent test of masked rounds, by a model, lowered a site's limit from 1,000 to 150 while its update with the weight 200 was accepted and persisted. The check before the seal refused it, and voided the round,
as in release 0.3.0. No fix was built. No server can lower a masked weight, and the service would withhold a sum with it. The service cannot verify that an update was accepted before the change, so an exception
would let the operator use the old limit for any update. Delaying every lower limit until pending updates are stale would suspend the second organization's decision for S rounds.
`tests/known_issues/test_masked_sums.py` has the case.

## A registration in a paused round

A masked fault run timed out: the 17th site's update had the new scale, and waited for a round that was paused. `submit_update` now takes that round's scale. The total
weight may then exceed the capacity. Up to three times the capacity, a sum is right or fails the range check, and cannot wrap into the range; the leader offers the old scale only
within that bound, and workers hold a block beyond it. A hold needs both more real weight than the capacity and a mean above a third of its bound.
An update with the old scale is refused once the round closes, so it has a [fallback](bugs/paused-round-scale.md). `start_update` keeps waiting, and is encoded once.
The test is `test_paused_round_accepts_updates_after_a_registration`.
