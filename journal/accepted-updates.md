# What may end an accepted update

## Problem

Three families of bugs had one cause: a resend or the seal validated an accepted update again, against a new scale, a lower
weight limit or other medians. No fault run reported them. The history checker allowed the guard to refuse an accepted
update, and no random schedule changed the roster or a permission. The rule is now:

> Only a revocation, a removal from the mask roster, a rollback, staleness, or its own site's withdrawal ends an accepted update.

## Where to check it

| Option | Verdict |
|---|---|
| In the sites' history | Kept: it is the only one that works on real processes. It misses an acceptance whose reply was lost. |
| On the simulated store's writes (`tests/deterministic/acceptance_audit.py`) | Kept: it sees every acceptance, and also runs in the scripted tests that change settings, which the history checker cannot follow. |
| In the existing schedules only | Not enough: they keep the permissions and the guard's settings constant, so a second validation agrees with the first. |
| Teach the history checker every change of weights and permissions | Not built. `--revalidation` changes them freely, and keeps only P1, P5, the acceptance rules and the store's checks. |

At cc791f6, before the three fixes, 16 of the first 60 `--revalidation` seeds refused an accepted update: 10 for a lower weight limit,
5 by the guard and 1 for a new scale. Another 16 ended early on mistakes in the new schedule itself.

Three mutations each restore one second validation. Of seeds 0-19, these detect them:

| Mutation | Seeds |
|---|---|
| The resend meets the current permissions | 15 |
| The mask service forgets the previous weight limit | 4 (10 seeds are masked) |
| The guard judges the resend | 2 |

**Wrong guesses**

- `max_norm_ratio=1.001` was to make the guard refuse resends. The mutation survived all 20 seeds, because the probe's updates have
  equal norms. The schedule now raises the ratio, so that an outlier is accepted before it falls again, and one site has a limited count.
- The checker first asked only whether an update was both accepted and refused. Seed 1043 refused a masked update of a read-only site, whose
  retry, masked again under a new ID, then counted. The check now follows the order of the site's events. That also
  reports a refusal after an acceptance that such a retry had hidden.

## Every path to a refusal

| Path | Can it reach an accepted update? |
|---|---|
| Modalities, read-only, block names, freezes | No. A matching acceptance skips these checks, and a freeze only holds. |
| A lower `max_staleness` | Only in a later round, as staleness. |
| Encodings, the multiplier, the weight limit | No. Each keeps what was allowed since the update's base. |
| The weight capacity | No. A change is refused while an update is pending. |
| NaN and range checks | No. They depend on the content alone. |
| The guard | No, with the same checksum. |
| An extension | No. It saves the acceptances and does not age them. |
| A fault report of a retry | No. The fault enters the update ID. |
| A retry after a change of encodings or a freeze | Suspected, but both tests passed unchanged: the outbox keeps the first entry. A site that has lost its outbox, and sends other chunks or blocks under the same ID, replaces its update. That counts as a withdrawal. |
| A site's new key, a new signing key, a new mask service | Yes, by design: they need a revocation, a removal from the roster, and a new roster. |
| **A second void** | **Yes.** A site had one record. After a void, a copy of its directory sent a lower base, which may go first. The void of that one overwrote the record, so the first update was validated again. |
| **An adopted grant** | **Yes.** A new leader adopts the grants that workers report, also one that its predecessor had withdrawn. That upload skipped the wait for the site's voided update, which became a duplicate. The test plants the grant on a worker. |

Reading found the last two, and no random schedule did. `tests/deterministic/test_acceptance_paths.py` failed for both.

- The key is now `acceptances/SITE/BASE`. Release 0.3.1 would never delete such a key, so this needs feature level 4, and the gap remains
  during an upgrade. Making the lower base wait needs no new key, but if it is persisted, each of the two would wait for the other until one is stale.
- A new leader drops each adopted upload that would have had to wait.

## The same verdicts in any order

`tests/deterministic/test_verdict_properties.py` draws up to three rounds for six sites, with norms and counts spread over the guard's limits.
A whole simulated cluster runs them in order, and then twice with shuffled arrivals, other batch sizes, voids and failovers, once with forced compaction.
Outcomes, weights and holds must be equal, and the step norms close. It does not import the guard. With the old guard, 8 of 10 plaintext seeds failed.
Faults occur only in the last round, because a void may drop refused reports, which later rounds' limits use.

## Runs

| Commit | Schedules | Seeds | Node faults | Updates | Resent after a void | Failed |
|---|---|---|---|---|---|---|
| dd1f724, with the schedules of 491da10 | Plain | 8,000,000-8,000,299 | 2,057 | 5,351 | 86 | 8,000,104 |
| | `--combined` | 8,100,000-8,100,149 | 952 | 3,226 | 120 | None |
| | `--masked` | 8,200,000-8,200,199 | 738 | 3,394 | 259 | 8,200,182 |
| | `--revalidation` | 8,300,000-8,300,199 | 1,437 | 7,665 | 1,696 | None |
| 5fd7167, after both fixes | Plain | 8,400,000-8,400,399 | 2,594 | 7,226 | 103 | None |
| | `--combined` | 8,500,000-8,500,149 | 942 | 3,180 | 125 | None |
| | `--masked` | 8,600,000-8,600,299 | 1,406 | 5,367 | 355 | None |
| | `--revalidation` | 8,700,000-8,700,119 | 753 | 5,004 | 917 | None |

Both failures were bugs in the system. Each seed passes with its fix, and has a scripted test that failed without it.

- **8,000,104:** a persisted update that was not accepted yet preceded only higher bases. Its site restarted and trained the same base again, and that update
  made the persisted one a duplicate. Of one base, the accepted update now goes first, or else the one that was persisted first.
- **8,200,182:** a site released a masked update's ID after any refusal. After a lower weight limit, the retry was a new update with another
  outcome, against P7. Seed 1043 above was the same bug, which was first taken for the design. Only `invalid_envelope`, `invalid_example_count` and
  a withdrawal now release the ID, because other masking parameters can remedy those.

Two masked fault runs on real processes, `python -m blockfed.testing.faults run DIRECTORY --secure-aggregation --extended --chunk-bytes 4096 --round-seconds 2`,
had no violation: at dd1f724 with `--seed 4301 --faults 36` (47 faults with the nested ones, 1,185 updates), and at 5fd7167 with
`--seed 4302 --faults 40` (48 faults, 1,487 updates). At 5fd7167, seeds 100-149 of the property test passed, each in plaintext and masked, with 330 failovers and 731 resends.

Once the guard no longer voided, 100 combined schedules had only 8 voids. Every third one now has a void, and a large site no longer justifies one.
