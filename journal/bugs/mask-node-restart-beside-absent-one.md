# A mask node's restart beside an absent one stopped all commits

**Found by** an independent test of the recorded limits, by a model.

**Symptom.** With one of three mask nodes down, a restart of another left it waiting for good.

**Cause.** A mask node starts only once a majority of its peers has answered, since only they can expose an old disk.

**Fix.** At a clean stop, a node records one peer that answers as its witness (two with five nodes). Every start from
that disk must show its next generation to the witness, so the witness alone exposes a copy that has run since, and
suffices. It must be running: two nodes that stopped together would otherwise vouch for each other's old copies. The
replicas' rule, that a peer saw this disk run while the third node was absent, is not safe here: the node may have run
with the third behind a partition, and then been reverted.

**Remaining.** After a crash, the peer cannot tell the disk from such a copy, and the node waits. Starting the absent
node, even on an empty disk, ends that.

**No rule among the three nodes ends that wait.** Suppose that any two running nodes commit, and that an old disk never votes. Node A is silent, and C runs throughout.

1. B crashes at time t, and restarts later.
2. B's disk is copied at t, and C is cut off. B reaches A again, and they commit a seal, as two running nodes must. A stops, and B restarts from the copy.

B's disk and all that C has received are the same in both. So if B votes in the first history, it votes in the second, where B and C then seal that round with other members.
The difference of the two sums is one site's update. Each way out drops a premise, or adds a party. None was built:

| Option | Why not |
|---|---|
| Start after 30 s, as a replica does | It votes in the second history. |
| B and C first remove the silent A, which needs both to return | If A was only cut off and C then fails, A and B are a running majority that never commits. |
| Ask the replicas for the last seal | The service exists to distrust their operator. |
| B commits without C only after a delay, and may restart within it | etcd has no such rule, and it would not cover a reboot. |
| A monotonic counter outside the disk | It needs hardware that a machine's snapshot does not include. |

**Cost.** A stop takes one more exchange, of at most 1 s.

**Test.** `test_stopped_node_restarts_beside_an_absent_one_but_its_copy_does_not`, and `test_choose_startup_action`.
