# A constant scale for masked sums, and lowered weight limits

## Problem

Release 0.3.1 derived the weight capacity W, and so every masked update's scale, from the mask service's live roster. No server can mask
an update again, so a registration refused updates that were in flight, voided or persisted. Earlier fixes had added a scale for
each round, a queue for updates with another scale, and a second masking at the site. Two expected failures remained, and a third
case: after a registration and a void, a pause of the mask nodes for 10, 11 or 12 s refused four persisted updates. A lowered weight limit
refused an accepted update for the same reason: it was validated again, against inputs that had changed.

## The scale

| Option | Result |
|---|---|
| One sum for each scale | Not built: it unmasks a group of fewer than K sites. |
| Rescale inside the ring | Not built: it exposes the low bits of the finer members. |
| Fix W at the first roster's value | Not built: that value covers 16 sites, so nearly every pilot that grows would need an operator. |
| Fix W at 2^21 or more | Built first. With limits of 512, narrow sums became 256 times coarser. Seed 0 of the `--masked` schedules decoded a weight of 0.370298 for 0.370370, beyond the checker's tolerance of 5e-5, and all four schedules with narrow members failed. |
| **Reserve 400 times the largest limit, up to 2^21** | At most 32 times coarser than in 0.3.1, and still 2^21 at the default limit. The same schedules pass with the same tolerance. |

I had assumed that wide chunks would hide a flat 2^21. They do not if a chunk cannot be wide. To repeat that run, make
`WeightCapacity.select_value` always reserve `MAX_RESERVED_CAPACITY`. Without that cap, one large site would coarsen a full roster.
The remaining cost is that a pilot whose limits are far below those of later sites outgrows W, which raises an alert.

W has its own etcd key, which a leader of 0.3.1 ignores and every backup includes. Three details needed care:

- **New or upgraded.** An upgraded federation must keep the service's W, because outboxes have it. Neither the feature level nor the
  ledger shows whether a site has masked an update, so the first commit of a new federation stores `may_reserve`.
- **An old leader in between.** It may accept another W than the stored one. A new leader therefore adopts that of the round's accepted or voided updates.
- **The operator's change** checks for pending updates under the state lock, and makes declarations wait until its write ends. It also
  refuses while an upload runs. It may lower W too, since the same conditions make that safe, and a typing error needs a remedy.

The plan also deleted `_handle_mask_recovery`, which restarts a voided round's extension after an outage of the mask service. Without it, all six
cases of `test_mask_outage_does_not_consume_the_extension_of_a_void` fail. The round would close without the voided updates, and
one at the staleness limit would be lost to the outage, so the method stays.

## Lowered limits

The mask service cannot see when an update was masked, and does not know the latest version.

| The previous limit is valid | Result |
|---|---|
| Until that site's next seal | The plan, not built. A site can have one accepted update and a persisted one that waits behind it, and the second would be refused. An absent site would keep its limit indefinitely. |
| For bases up to the last sealed round | Not built: rounds in which no block advances commit without a seal, so an accepted update can have a higher base. |
| **For bases below the first round that is sealed after the change** | That version did not exist at the change, so this covers every earlier masking. |

The cost is a few more updates at the old weight. An operator that invents a round number can stretch that to 1,000 rounds, but the 80% rule and the
site's policy still apply, and `remove-site` ends it. The end is stored before the seal, so that a caller cannot skip it by disconnecting.
The limits have their own key, because a mask node of 0.3.1 refuses an unknown field in `MaskSite`, and the service has no feature level.

By reasoning, one race remains: a node receives a seal request and pauses, a rollback discards that round unsealed, a limit is lowered, and the node
resumes before the next seal. The late request then ends the previous limit one round early.

## Checks

The `--masked` schedules now register large sites, and lower limits below the weights of masked updates, at random times. Seeds 5000 to 5299
passed, with 782 registrations, 1,703 lowered limits, 1,381 node faults and 5,049 updates. Of the first 20 seeds, 17 fail if a previous limit is
ignored, and 5 if W follows the roster. A federation of real 0.3.1 processes, with a registration in its open round, was upgraded one
node at a time; its 0.3.1 sites counted in all three rounds, and W stayed 65,536.
