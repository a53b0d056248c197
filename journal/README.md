# Design journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Names and
figures are those at the time of the decision; [the manual](../README.md#documentation) describes the current release.
Each file in `bugs/` records one bug: who found it, its cause, the fix and its test.
`alternatives/` has the code of the designs that lost, and each patch there names its base commit.

## A round's speed

- [Where a full-size round's time goes on separate machines](full-size-rounds.md)
- [The upload phase of a burst](upload-pipeline.md)
- [A commit in the time of its step](commit-path.md)
- [State in the vote: the ternary residual, and Nesterov's velocity](late-residuals.md)
- [Home workers](home-workers.md)
- [Small updates go to few workers](small-updates.md)
- [Where the time goes in `tuvara`](where-the-time-goes.md): **superseded,** wholly or in part, by [full-size-rounds.md](full-size-rounds.md)
- [Round turnaround](turnaround.md)
- [Idle cores, and what limits a round](idle-cores.md)
- [A round's CPU time by pass](round-passes.md)
- [The workers' CPU time for each byte](worker-cpu.md)
- [Batches that held the staging memory](batch-latency.md): **superseded,** wholly or in part, by [upload-pipeline.md](upload-pipeline.md)
- [Staging and admission](staging-and-admission.md): **superseded,** wholly or in part, by [upload-pipeline.md](upload-pipeline.md)
- [Moving work away from a slow worker](work-stealing.md)
- [Keeping compacted uploads after a fault](compaction-recovery.md)
- [The fold kernel](fold-kernel.md)
- [Summing 10,000 updates in float32](summation.md)
- [One decoding of each upload](one-decoding.md)
- [The upload phase after one decoding](frame-runs.md)
- [Native runs and flat requests](flat-requests.md)
- [The interpreter's work for each request and frame](streaming.md)
- [The commit's time, and the workers' memory](commit-cost.md): **superseded,** wholly or in part, by [commit-path.md](commit-path.md)
- [The replicas' CPU time in a commit](direct-io.md): **superseded,** wholly or in part, by [commit-path.md](commit-path.md)
- [Storing blocks before the round closes](early-votes.md)
- [Prefetching a candidate version](prefetch.md)
- [Readers must not stall a round](readers.md)
- [The leader's cost for each site](leader-cost.md): **superseded,** wholly or in part, by [home-workers.md](home-workers.md)
- [4,000 sites, and 3,000 blocks](many-sites.md): **superseded,** wholly or in part, by [home-workers.md](home-workers.md)
- [How many sites and blocks one round can hold](capacity.md)
- [Scaling out](scale-out.md)
- [Serving continuous sites from 16 cores](small-cluster.md)
- [Estimates and a run behind the sizing rules](sizing-estimates.md)
- [Runs on many machines, up to release 0.3.1](scaling-runs.md): **superseded,** wholly or in part, by [full-size-rounds.md](full-size-rounds.md)
- [Performance runs before release 0.4.0](performance-runs.md)
- [The cost of the fixes of 0.4.1](cost-of-0.4.1.md)
- [Comparison with Flower and NVIDIA FLARE](peer-comparison.md)
- [The simulator](simulator.md)

## Failures and recovery

- [One table of the workers' health, and probes before any blame](health-table.md)
- [Choosing the leader by score](leader-score.md)
- [A cut link between two regions](tunnel.md)
- [Rounds beside a slow, silent or cut-off server](faulty-rounds.md)
- [One policy for silent workers, and a leader that survives its own load](failure-policy.md): **superseded,** wholly or in part, by [health-table.md](health-table.md)
- [A worker that is ten times slower](stragglers.md): **superseded,** wholly or in part, by [health-table.md](health-table.md)
- [Recovering a lost worker's sums](recovery-designs.md)
- [What may end an accepted update](accepted-updates.md)
- [One state machine for an update](update-state-machine.md)
- [Final verdicts](final-verdicts.md)
- [The update of a site that has exited](exited-sites.md)
- [Leader election and fenced writes](leader-election.md): **superseded,** wholly or in part, by [leader-score.md](leader-score.md)
- [Handing over leadership at shutdown](rolling-restart.md)
- [A worker's full or slow disk](disk-faults.md)
- [Workers and sites as witnesses](witnesses.md)
- [Three cases with a majority of replicas on old disks](majority-on-old-disks.md)
- [Running etcd members unattended](etcd-membership.md)
- [Keeping intact etcd data](etcd-data-protection.md)
- [Restoring a backup under sites that saw later versions](restore.md)
- [An erased replica and a long history](long-histories.md)

## Regions

- [Aggregation groups: the coordinator](regions.md)
- [A site's choice of region, and `allowed_regions`](region-choice.md)
- [Transfers between regions](region-transfers.md)
- [Why regions were slower on separate machines](region-capacity.md)
- [Covers: no excluded region derives an update](region-covers.md)
- [Testing and measuring regions](region-measurements.md)

## Storage and encodings

- [Votes, and how a replica stores a version](votes-and-storage.md): **superseded,** wholly or in part, by [commit-path.md](commit-path.md)
- [Packs of steps, and periodic snapshots](packs.md)
- [Frame encodings and steps](steps.md)
- [Wire encodings](wire-encodings.md)
- [The lossless encoding](lossless-encoding.md)
- [Ternary transfers](ternary.md)
- [Selecting and changing encodings](encoding-selection.md)
- [Sparse uploads were not built](sparse-uploads.md)
- [A frozen base outside the versions](constants.md)
- [Extending a running model](model-extension.md)
- [Ties, ranks, statistics and dtypes in model files](model-files.md)

## Networks and a site's transfers

- [The transport](transport.md)
- [A record layer on 256-bit AES-GCM](tls-records.md)
- [Encrypting each step once](encrypt-once.md)
- [A hospital's link](links.md)
- [Host names, gateways and containers](real-networks.md)
- [A real site's round trips](site-round-trips.md)
- [A site's fetch](site-fetch.md)
- [The speed of a site and of the commands](site-throughput.md)
- [Reading a version from the site's cache](cache-reads.md)
- [A node at its limit on open files](open-file-limit.md)
- [Limits on one peer, and the end of a replaced key](peer-limits.md)

## PyTorch

- [Declarations from the batch](declarations-from-the-batch.md)
- [Counts as a contract, and exclusion by evidence](declared-counts.md): **superseded,** wholly or in part, by [declarations-from-the-batch.md](declarations-from-the-batch.md)
- [The PyTorch adapter](pytorch-adapter.md)
- [One round engine under both PyTorch loops](round-engine.md)
- [Continuous training](continuous-training.md)
- [The adapter's work in each step](step-rate.md)
- [An interruption sends only a boundary's values](step-boundaries.md)
- [Checksums at each step boundary](boundary-checksums.md)
- [Periodic saves of private blocks, and FSDP2's exit](periodic-private-saves.md): **superseded,** wholly or in part, by [declarations-from-the-batch.md](declarations-from-the-batch.md)
- [Held blocks and limits: assign or refuse](held-blocks.md)
- [The end of a job](job-end.md)
- [Ambiguous edits and batch sizes are refused](ambiguous-values-and-counts.md)
- [The rounding of a site's base](input-rounding.md)
- [A schedule-free optimizer is read in the mode of the load](schedule-free-modes.md)
- [Copies of the weights](weight-copies.md)
- [The tests on other releases of Python and PyTorch](other-releases.md)

## Learning and results

- [Aggregation rules, checked on the reference model](aggregation-rules.md)
- [The norm guard](norm-guard.md)
- [Learning results of release 0.3.1](learning-results.md)
- [The gap on a task that needs a rare and a common modality](cross-modal-gap.md)
- [Overtraining at small sites](overtraining.md)
- [Naming a bad site](agreement.md)
- [The data check](data-check.md)
- [The best version, frozen blocks and adapter exports](best-version.md)
- [Evaluations and what retention keeps](evaluation-retention.md)
- [Results by site](results-by-site.md)
- [Pooled results](pooled-results.md)
- [Signed releases](releases.md)
- [Hyperparameters and script digests](hyperparameters.md)
- [Finishing a study](study-end.md)
- [Following a study in TensorBoard and MLflow](experiment-tracking.md)

## Privacy

- [Lookup tables](lookup-tables.md)
- [A site's consent to a lower example threshold](threshold-consent.md)
- [Site policy, dry run and egress log](site-policy.md)
- [Differential privacy at a site](differential-privacy.md)
- [Measurements of the privacy features](privacy-measurements.md)
- [The mask service](mask-service.md)
- [Masking at a site](site-masking.md)
- [Sealing a round](sealed-round.md)
- [A site masks an update for one scale only](single-masking.md)
- [A constant scale for masked sums, and lowered weight limits](constant-scale.md)
- [The precision of masked sums at a constant scale](masked-precision.md)
- [Wide masked sums](wide-masked-sums.md)

## Membership and operation

- [Enrollment, revocation and the limits on one site](enrollment.md)
- [Named operators](named-operators.md)
- [Rotating the authority without a new enrollment](authority-rotation.md)
- [Where operator actions are logged](audit-log.md)
- [Several studies on one enrollment](studies.md)
- [Delivering training code](code-delivery.md)
- [A trial of the user's own script](local-trial.md)
- [The dashboard](dashboard.md)
- [Protocol versions](protocol-versions.md): **superseded,** wholly or in part, by [one-previous-release.md](one-previous-release.md)
- [Support one previous release](one-previous-release.md)

## Testing, reviews and structure

- [Worker groups, one writer of etcd, and layers](coordinator-structure.md)
- [Deterministic simulation](deterministic-simulation.md)
- [The tutorial and the documentation site](documentation.md)
- [Checking the promises on real processes](fault-testing.md)
- [The independent check of 0.4.0's promises](final-promise-check.md)
- [An independent test of the data path](independent-data-path-test.md)
- [An independent test of regions](independent-region-test.md)
- [An independent test of the servers' changes in 0.4.0](independent-server-test.md)
- [An independent test of steering and the frozen base](independent-steering-test.md)
- [Interrupting jobs at random times](interrupted-jobs.md)
- [What the code assumes about its libraries](library-assumptions.md)
- [Accounting for every step of the loops](loop-fault-run.md)
- [Network partitions on one machine](partitions.md)
- [Reading the privacy features against the threat model](privacy-review.md)
- [The independent promise check](promise-check.md): **superseded,** wholly or in part, by [final-promise-check.md](final-promise-check.md)
- [An independent review of the boundary rules](review-boundaries.md)
- [Fault tests that had become looser than in 0.3.0](review-fault-tests.md)
- [Suspected faults of secure aggregation](review-masking.md)
- [Review of membership, privacy defaults and the documents](review-membership.md)
- [A review of the suspected faults in recovery](review-recovery.md)
- [Suspected faults of the rounds](review-rounds.md)
- [Suspected faults of the client and the loops](review-site-and-loops.md)
- [Suspicions about the trainers and differential privacy](review-trainers.md)
- [Faults on separate machines](separate-machine-faults.md)
- [The history checker was weaker than the documents](stricter-checker.md)
- [The test suite's disk use and time](test-suite-cost.md)
