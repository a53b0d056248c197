# Three cases with a majority of replicas on old disks

Each had an expected failure. Two are fixed within the existing mechanisms. The third remains outside the
[fault model](../docs/guarantees.md#fault-model).

## A restored member discarded its data

**Cause.** A restore founds a new etcd cluster, and founders have no order. A member joined any majority with other founders.

**Fix.** The order was already stored: a replica that reads a restored state raises its generation by 2^28 for each lost number.
Identities with other founders and other such multiples are now divergent. The later one is a fork, which suspends the service and is not admitted before `accept-loss`.
The earlier one rejoins, as before.

**Rejected, by reasoning.** If no member joined other founders, one old disk of three would need an operator. Disk IDs with a timestamp would be a new mechanism that trusts clocks.

**Tests.** The expected failure imitated a restore by new founders alone, which is symmetric to one old disk beside two restored ones.
It now also raises the generation. `test_restored_replica_suspends_a_majority_from_before_the_restore` uses the real command.

**A window remained,** found by reading. The generation rose only after the replica had polled the state (0.25 s) and its supervisor had written the next identity (0.5 s).
A member that was killed in between discarded its log, although the restored cluster could have confirmed changes. The test had waited for that write, which hid it.
It now kills the member as soon as etcd has a log, and `etcd/discarded` appeared on both the restored replica and another founder.
`restore` now writes the raised generation, and each founder takes it in the same write as the cluster's ID.
Making the leader wait for the write was rejected: a member outside the first majority would keep the window.

**Limits, by the code.** The member still rejoins if it joined after the founding and never read the restored state, or if the old disks have a restore or an accepted loss with at least its number.

## A higher witness had no effect after `accept-loss`

**Cause.** The state did not distinguish an accepted loss from a restore, after which other cluster IDs must not count.

**Fix.** From feature level 4, `accept-loss` stores `has_only_accepted_losses` unless a restore preceded it. A restore clears it.

**Rejected.** My first idea was to derive it from `lost_versions`, but that range always starts at 1. The audit log has the answer, but each term would read every ledger.

## A partitioned member confirms replies: open

The member sees that etcd answers, and that no supervisor does. Two situations give it that input: the peers run a history from old snapshots behind closed
replica ports, or the peers have its history and slow disks. The first requires a refusal, and the second a confirmation, so no rule on that input satisfies both.

**Tried.** With `if is_expired or ...` in `PeerGroup.confirm_history`, `test_member_with_a_divergent_history_confirms_no_reply[False]` passes, and
`test_reply_is_confirmed_if_no_supervisor_answers` fails. That trades a fault inside the model for one outside it.

The only open channel is Raft, which compares terms and indexes that both histories use. Exchanging history IDs there would be another detection mechanism, and was not built.
