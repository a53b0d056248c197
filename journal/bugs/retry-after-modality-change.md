# A counted update was reported as refused

**Found by** an independent check of recorded requests, by a model.

**Symptom.** After the operator removed a site's modality, a retry of its accepted or counted update raised
`UpdateRefusedError`.

**Cause.** The base was reopened with the blocks of the current modalities. The missing block changed the update's ID,
so the leader judged a new update.

**Fix.** A reopened base also has the blocks of the site's unrefused updates from it, which the egress log lists. The
leader looks up the outcome before the permission. Opening every declared block was rejected: `blockfed submit` omits a
block that the site lacks, and would have had the whole update refused.

**Cost.** `reopen_version` scans the egress log for the base's digest, and parses only those lines.

**Test.** `tests/cluster/test_retries_and_timeouts.py`.

**What failed.** The first fix missed an added modality, with which `blockfed submit` declares one more block. After a
refusal as a second update from that base, the command now tries the earlier update's blocks. Trying those first could
silently omit a block from new content.

That fallback first applied to any further block, so a second stage of training from one base ended with status 0. It
now applies only to blocks with a modality, and names them.
