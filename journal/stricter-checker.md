# The history checker was weaker than the documents

Release 0.3.0 lost accepted updates after a void, and every fault run passed. A review of the tests by a model listed the
checks that were missing, or that had been relaxed after a failure.

| Gap | Change | Rejected |
|---|---|---|
| Any counted update with an equal or higher base justified `duplicate_update`, also for an accepted one. The simulation recorded no acceptance. | `acceptance.py` finds the update that made a refused one a duplicate, and checks that it was entitled to count first. | Judging only `duplicate_update`: the leader reports an overtaken update as stale if it is asked later. |
| A masked weight could have any staleness up to the final one. | It lies between the site's highest version before the submission and the next read of the latest version after the masking. | |
| Holds for lost sealed updates came from the ledgers, so a false hold justified itself. | Fault runs derive them from the injected faults and the sites' events. | |
| During a fault, continuous sites needed only an entry in the ledger. | Each step also enters a block with K = 1, whose values show the progress and the other block's contributors. | Requiring a step in the block with K = 2: slow sites rightly miss each other's rounds. |
| With int8, 338 of 12,000 doubled total weights passed. | The scale of a group is its largest magnitude, so the largest weight is exact. The test detects an error of 1 in 3,430, with int8 and int4. | |
| A lossy step could vanish from every replica. | A step that a replica had stored must remain, unless a fault hit that disk. | Requiring every step: no vote depends on one. |
| The simulation never ran the sites' C code. | Half of the seeds do. | All seeds: mutations and a full disk cannot reach into C. |
| `site join` and `site check` no longer ran while tunnels closed. | The proxy closes every tunnel between requests. | An idle timeout of 0.5 s, which also closes a running probe on a busy machine. |
| The guard's tests had only one of its boundaries exactly. | Both sides of the limits on counts and norms, as documented for a site without step counts. | |
| The endurance test compared only round 200 with round 50. | It also compares rounds 100 and 150. | |

**What the new checks found.** In 1 of the first 100 schedules (seed 74), a retrained update from the same base displaced
an accepted one after a void. `precedence.py` now makes it wait.

With the site's wait for lower bases and the leader's precedence both removed, 1 of 25 schedules with power losses reports
an overtaken update.

**A wrong guess.** The first rule for the continuous block took all contributors from the block with K = 1, and failed in 2 of 5 runs. In the one that was
inspected, a site had sent its held progress without a new step. The rule now counts the sites in either block.

**Still not checked.** No history has a restore. The simulation takes limited counts from the ledgers, and lost sealed
updates from the store's transactions. In fault runs, a site has one update in flight, so only the simulation tests their
order. `test_fault_delay.py` has instant transfers, and says nothing about a full-size model.
