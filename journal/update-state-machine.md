# One state machine for an update

## Problem

An update's state was in seven places: `UploadTable`, `OpenRound.updates`, `sealed_updates`, `AcceptanceTable`,
`voided_sites`, `PersistedTable` and `RefusalTable`. "Must this update wait for an earlier one?" read five of them and two
dictionaries of the context. A void had two implementations: before the seal it copied every update to `acceptances/` and
deleted the batches, and after the seal it appended a record. Neither could void one region's batches.

## The states

| Option | Result |
|---|---|
| One table with the protocol's states | Rejected on paper. A new leader's replay, or an eviction during a fold, accepts an update in any upload state, so the table would forbid almost nothing. |
| The product of both kinds of state | Rejected on paper: 15 states, most of them copies. |
| **Two tables, for the record in etcd and for the upload** | 15 and 7 transitions. Only one rule couples them: an acceptance or a refusal ends the upload. |

`UpdateTable` in `rules/lifecycle.py` takes each next state from those tables, and derives its indexes from it: members,
folded, voided, refused, persisted, and the uploads by state. A new leader applies the same events to what etcd holds.
An absent transition raises, so a sealed update cannot be refused or expire.

Two things are deliberately no states:

- **Persisted** combines with every record, so it is an attribute.
- **Whether a voided update can still count** is a predicate, because an operator can lower `max_staleness` and raise it
  again within a round. `EXPIRE` happens only before a commit.

The order of one site's updates became one sort key: the base, then accepted before persisted, then the persisted ID.

## The durable record

These options were compared by their operation counts, not built.

| Option | Acceptance | Void of N updates | One region's void |
|---|---|---|---|
| A key for each update, beside batches that name the sites | 101 puts for 100 | 1 put | Possible |
| Always copy to `acceptances/` and delete the batches | 1 put | N puts | A delete for each batch; 0.3.1 cannot read it after a seal |
| **The batch is the record, and a void is one more** | 1 put | 1 put | A filter in `apply_round_event` |

A commit deletes the batches, so it first gives each update that is still voided its own key. The costs:

- A batch now stores credential IDs. Otherwise a site that is enrolled again would inherit a voided update at a failover.
- Each void leaves the earlier batches in etcd until the commit.
- **Feature level 3 keeps the old format.** Release 0.3.1 counts contributors twice if it reads a void before the seal. There,
  `record_batch` ends the log with the commit's own function, and writes `voided_sites`, which this release never reads.

## Secure aggregation

`Aggregation` has the steps that masks change (validate, seal, release), without an effect, and `MaskedAggregation` overrides
them. The scheduler, the commit, the prefetch and the submission no longer test for masks. Tests remain for a masked update's
declared norms in `batch.py`, the weight capacity and multipliers in `state_store.py`, and the refusal of `model extend`.

## Checks

- The deterministic simulation passed its usual seeds and 850 new ones (300 plain, 300 masked, 100 combined, 150 revalidation),
  and detects all 17 mutations, none of which had to change.
- 1,403 etcd states were captured after each write of the simulation: 418 from release 0.3.1, and 985 from this code at level 3.
  268 had voided updates. Both releases decoded each one to the same members, envelopes, counts and voided updates.

## What went wrong

- **The estimate was 250 lines fewer; the source grew by 82.** The machine added 618 lines and removed 576, and the interface added 183
  and removed 143. The old tables were thin dictionaries, the level 3 format stays, and an interface needs its plaintext class.
- At level 3, the first version listed a revoked site in `voided_sites`, so a 0.3.1 leader awaited it. The comparison of
  states did not cover that field; the test with real processes of both releases found it.
