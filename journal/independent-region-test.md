# An independent test of regions

**Question.** Do regions lose or miscount an update where they meet the other features? The tester wrote none of their code.

**Method.** Real processes, with emulated round trips of 80-250 ms, and 15-24 real `Client`s that also exit, persist, retry, go stale and overlap their updates.
Each delta follows from a recorded seed. An observer recomputes each version in float64, and a checker compares every fetch and outcome with it.
Neither shares code with the project. Regions were killed, paused, erased, isolated, and cut in one direction or on one link.
Extensions and rollbacks ran during such faults. Every run had failovers, voids, held blocks, and persisted and stale updates.

| Commit | Uploads, downloads | Also | Faults | Counted updates |
|---|---|---|---|---|
| aacbbd67 | Lossless, float32 | 0.3.1 sites, `allowed_regions`, extension, rollback, restore | 15 | 651 |
| d72e57ee | Masked, float32 | 0.3.1 sites, `allowed_regions`, rollback, restore | 10 | 308 |
| 7ce97a49 | Lossless, int4 | Two groups in one region, disjoint policies, paused and killed sites, extension, rollback | 21 | 576 |
| After 82e62d0b, which sends frames in runs | Ternary, ternary | `allowed_regions`, extension, rollback, restore | 10 | 151 |
| The same | int4, int8 | 0.3.1 sites, rollback | 9 | 159 |
| 1cb6229c | Lossless, lossless | Nesterov momentum, overlapping faults, `allowed_regions`, extension, rollback | 23 | 257 |
| ca616cdc | int8, lossless | Nesterov momentum, 0.3.1 sites, `allowed_regions`, extension, rollback, restore | 9 | 201 |
| ca616cdc | Masked, float32 | 0.3.1 sites, `allowed_regions` | 6 | 168 |

**No version was wrong, and no update counted twice.** In the five runs that logged each worker's callers and had restricted sites, none of those sent a chunk to another region.
A seeded bug that omits one region's sum gave errors of over 7,000 tolerances.

## Costs that it found

- **With disjoint policies, holds are the rule.** With six sites restricted to each of two regions, and half of all sites absent, 71 rounds had 78 `region_policy` holds,
  also of blocks that every site trains. Only two updates were refused before their upload.
- **One of those refusals was doubtful.** It came 8 s after a region's return, and that region has exactly K such sites, of which two had fallen back. It was seen once.
- **The alert about bandwidth also fires for latency,** with rounds of 5 s and a model of 0.5 MB. It mostly named 0.3.1 sites, which get any region.
- A persisted update counted up to three rounds late after faults of its region.
- **An update that was accepted at the largest staleness became stale** when its region was lost, although its site ran. That void does not extend the round.
- A restricted site's `close()` took 30 s while its region was down for 25 s.

## False alarms

- Four accepted updates became stale although their region had returned. The harness had paused their sites' process.
- An appended block was wrong by 7,000 tolerances in every round. The observer applied momentum, which that block's configuration lacked. The corrected observer passed a new run.

## Not covered

Ternary downloads were only checked for a bounded cumulative error, which would not reveal one omitted site. Nothing checked that a sum of fewer than K sites stayed in its region.
Uploads in bfloat16, the PyTorch loops and full-size models did not run.
