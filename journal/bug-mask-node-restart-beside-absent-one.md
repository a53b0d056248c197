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

**Cost.** A stop takes one more exchange, of at most 1 s.

**Test.** `test_stopped_node_restarts_beside_an_absent_one_but_its_copy_does_not`, and `test_choose_startup_action`.
