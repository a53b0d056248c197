# Periodic saves of private blocks, and FSDP2's exit

**Problem.** Private blocks were saved at updates, merges and the exit. Three expected failures lost a whole round's private training, of which no server has a copy:
an exception under FSDP2 in the continuous loop, an exception on only one FSDP2 rank, and Lightning's launcher killing a slow save.
[An earlier attempt](bugs/late-rank.md) to fetch the shards of blocked ranks was undone. No exit can be made certain, so the loops now bound the loss instead.

**Rule.** They save at the first boundary, and then after every 10 s or 100 save durations, whichever is longer.

| Private float32 elements | CPU time of a save | Wall time | Resulting interval |
|---|---|---|---|
| 10,000 | 5 ms | 7 ms | 10 s |
| 1M | 35 ms | 40 ms | 10 s |
| 50M | 2.3 s | 2.4 s | 4 minutes |

These are medians of five calls of `save_interim_tensors`, on one core of a busy machine. A boundary without a save costs under 1 µs.
A wrong guess was that the check for finite values dominates: skipping one of its two passes left the 2.3 s unchanged.

## A periodic save decides nothing

Calling the ordinary save more often was rejected after reading it, for three reasons. It writes the module when another process has saved or a value is NaN, which would separate DDP's replicas within a round.
After a divergence, it would restore the last finite values, perhaps 1e30, instead of the round's start. And a process whose steps were all saved already would count as an evaluator at its `submit`, and lose the file to another trainer.

An interim save therefore keeps the store's baseline, and skips NaN values and a file that another process has changed. The next ordinary save recognizes the interim values, and acts as if the file still had the baseline.

## When FSDP2's ranks gather

| Option | Result |
|---|---|
| Each rank reads its own clock | Rejected: they disagree about a step, and a gather pairs with another collective. |
| Rank 0's decision joins the broadcast in `finish_step` | Rejected: a `join_federation` loop need not call it, and would get a new collective in every step. |
| A key in the store | Rejected: a request in every step, and a fast rank may have passed the named step. |
| Rank 0 converts its deadline to a number of boundaries | Chosen. The number at most doubles at each check. With a simulated clock, 1,120 steps and 4 saves take at most 30 broadcasts. If steps become slower, one save is late by the same factor. |

Only the private tensors are gathered, and the host copy takes them after the last has arrived.

## The exit

Every exit enters the barrier. Each rank reports whether its shards match its last boundary, and how many boundaries it has seen: ranks that each match their own can still be one step apart.
The ranks of `join_federation` compare their optimizer steps too.
Unless all agree, the gathered values go to a conflict file. Nothing is gathered if a rank has an unmatched collective, with which the gather would pair.

| Regression of the undone attempt | Now |
|---|---|
| Ctrl-C waited 30 s for a blocked rank, and `torchrun` killed the job before it saved its held progress | After an exception, the continuous loop saves that progress before the wait. Any exit waits only 10 s for a blocked rank. |
| A layer that was unfrozen later mixed two steps | A boundary covers every parameter and buffer. |
| A hung rank kept the job alive for 30 minutes | After an exception or Ctrl-C, the continuous loop waits 10 s for any rank. `join_federation` cannot tell those from `break`, and waits as before. |

The first trigger was repeated under `torchrun` with three CPU ranks, once for each loop and signal: rank 0 slept, and the others were blocked in a step. All four jobs left `progress.safetensors` and the private block of their last step.
`torchrun` ended 16 to 17 s after the signal, but 27 s after SIGTERM in the continuous loop, which is close to its limit of 30 s.

**Limits.** Steps after the last periodic save are lost by SIGKILL, or if a rank never leaves. After SIGTERM, a rank that is busy outside collectives still gets 30 s, which a scheduler may not grant.
Nothing here has run on NCCL.

**Tests.** `test_private_saves.py` and `test_sharded_exits.py` in `tests/torch_adapter`.

## The file always wins

Up to 0.4.1, each step appended a 32-bit checksum of the private parameters to `private.steps`, and a module with one of those checksums replaced the file. With one bfloat16 tensor of
8 elements, a new module matched a given step once in 3,500 tries, and so replaced a site's private training. Each checksum also synchronized the device. A correlation of 0.5 with the file decided whether other values were worth a conflict file,
and the name of that file came from the same sums, so a permutation of earlier values was dropped.

Now a start always loads the file, and any other values go to a conflict file that is named by their BLAKE3 digest. That also removed the observer of steps outside a loop, whose two results, keeping and refusing, were exceptions to the rule.

| Option | Why not |
|---|---|
| A wider checksum for each step | It still synchronizes the device, and still needs rules for shards, added blocks and steps between jobs. It saves at most one interval of 10 s. |
| No conflict file for values that look like an initialization | That is the test for resemblance again. |
| A limit on the number of conflict files | It would delete displaced training. |

The cost is a warning at each start with a new module, and a file for each unseeded initialization.
