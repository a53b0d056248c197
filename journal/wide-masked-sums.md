# Wide masked sums

A masked word has 32 bits, and must hold `max_delta` times the weight of the whole roster. With 400 registered sites, a rare block's
small values were [less than one unit](bugs/masked-small-values.md). Sites and mask nodes of 0.3.0 had to stay in the same sums.

| Option | Verdict; only the last was built |
|---|---|
| A capacity for each block, from the sites that may train it | No gain if all 400 may train the block and 14 do, as in the failing case. |
| A capacity from the previous round's weights | It needs a refusal when more weight arrives, each change refuses the updates in flight, and the first round has no history. |
| Buffers as differences | It helps no parameter, and the members' bases differ. |
| A 64-bit ring | New kernels, a new mask service and new envelopes, and no sum with a 0.3.0 site. |
| A second word for every value | Complete, but it doubles every upload. The measured uploads are half of a round's turnaround, which should stay within 1.25 times that of float32. |
| **A second word where the previous round does not show that one suffices** | |

The first half of a wide payload is the old format, bit for bit. The second half is the rounding residue times 2^16, under the next words of the
same keystream. Both halves are summed modulo 2^32, so the fold is the old addition, and a mask node of 0.3.0 only sees a request for more words.
10,000 residues of less than one unit stay below 2^30.

## Mixed sums

A sum is as long as its shortest term. So the accumulator's length says whether every member was wide, and the leader records nothing: a void,
a failover, a compaction or a delegated chunk cannot make the width and the content disagree. The zero accumulator of a buffer-only
contribution has to be wide, or it would narrow the block.

Using the wide members' fractions beside a narrow member was rejected. It needs the mask sum of a subset, and the difference of the two sums
approximates the narrow member's update. As it is, the service's sum includes the narrow member's second half of the keystream,
which nobody has sent, so it reveals nothing about the others' fractions.

## The selection

Buffers and blocks of up to 1 MiB are always wide. A larger block is narrow if the previous ledger bounds the standard deviation of its mean's rounding by both
2^-22 and 2^-10 of its deltas' root mean square. By calculation, a drop from 400 to 3 equal sites then raises the noise to 1.1% for one round.
A first round has no evidence, and is wide. The margins were chosen, not tuned.

On a local cluster, three sites of 1,000 examples sent normal deltas for a block of 12 MB, ten times smaller in each round:

| Standard deviation of the deltas | 1e-3, first round | 1e-3 | 1e-4 | 1e-5 | 1e-6 | 1e-7 |
|---|---|---|---|---|---|---|
| Width | Wide | Narrow | Narrow | Narrow | Wide | Wide |
| That of the mean's error, relative to it | 4e-8 | 1e-5 | 1e-4 | 1e-3 | 2e-5 | 2e-4 |

## Cost

CPU s per GB of values for `mask_values` on one cached 2 MiB chunk, in three alternating runs at a load average of 70 on 32 cores:

| 0.3.0 | Narrow | Wide |
|---|---|---|
| 0.16, 0.11, 0.11 | 0.14, 0.15, 0.16 | 0.36, 0.32, 0.36 |

A wide chunk has twice the bytes on the network, in the outbox, in staging, in accumulators and in mask sums. No full-size round was timed.

`blockfed simulate tuvara --sites 100 --scale 0.05 --rounds 3 --encoding float32 --workers 8 --site-processes 8` ran on an idle machine with 32 EPYC cores,
with and without `--secure-aggregation`. 0.3.0 alternated with 806b5f7. The table has the p99 turnaround of three runs, in seconds.

| | 0.3.0 | 806b5f7 | Uploaded by 806b5f7, of 5.6 GB before |
|---|---|---|---|
| Masked, round 1 | 5.73, 3.80, 3.84 | 6.09, 5.89, 5.98 | 11.1 GB |
| Masked, rounds 2 and 3 | 3.37 to 4.10 | 3.55 to 3.90 | 5.8 GB |
| Float32, round 1 | 3.55, 3.53, 3.29 | 3.57, 3.37, 3.33 | 5.6 GB |
| Float32, rounds 2 and 3 | 2.79 to 3.20 | 2.69 to 3.15 | 5.6 GB |

So only the first masked round is measurably slower. The other fixes on the path of a chunk cost less than the runs differ.
