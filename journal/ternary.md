# Ternary transfers

## The problem

On hospital links, bytes decide a round. Lossless coding saves a third, and int4 moves 7.5 times fewer bytes. Ternary codes with a bfloat16 scale
for 128 values take 2.125 bits, or 15 times fewer. The evidence for their quality came from a transformer of 0.66M parameters, where a residual
(error feedback) at each site and at the server ended within 0.015 of float32's loss. Top-k lagged there by 0.27 or more, and formats without a code for zero
would change frozen tensors. So the study was repeated at 21M parameters before the format was adopted.

**Chosen: the server keeps a residual, and sites keep none but enlarge their scales.** That is not the planned design, which failed the test.

## The criterion, fixed before any result

The task is `benchmarks/learning/ternary/language_model.py`: a transformer of 21.0M parameters, from scratch, at 14 sites, for 30 rounds
of 20 AdamW steps, with seeds 0, 1 and 2. A seed fixes the initial values, the batches and the absences. The learning rate was not tuned.

- *Seed noise* is the sample standard deviation `s` of float32's final held-out loss over the three seeds.
- For a format, `d` is its final loss minus float32's with the same seed.
- A format is *within seed noise* if the mean of `d` is at most `s`, and no `d` exceeds `2 s`.
- The study is valid only if float32's loss falls by more than `2 s` in the last five rounds, and if the control (uploads of the largest 3.1% of the
  values, with a residual; one seed) has `d > 2 s`.
- On the reference task, each seed's pathology AUC must be within 0.01 of float32's.
- A residual is *needed* if the format passes with it and fails without it.

## A fifth format, fixed after eight runs and before its own

With `s = 0.021`, the first differences were +0.033 to +0.035 with the server's residual, whether or not sites had one. So the four planned
formats will probably fail. One more gets the same test, with the same seeds and limits, and no other will: uploads without a residual whose scale is
enlarged by at most 1.5 (`ternary+gain`), and downloads with a residual. It must also pass on the reference task, and with Nesterov momentum of 0.5
on a small model, where an unbounded gain in both directions had failed.

## Results

| Upload / download | `d` for seeds 0, 1, 2 | Within seed noise |
|---|---|---|
| ternary / ternary | +0.101, +0.106, +0.095 | No |
| With the site's residual | +0.087, +0.085, +0.078 | No |
| With the server's | +0.033, +0.035, +0.023 | No |
| With both | +0.035, +0.032, +0.027 | No |
| **With the gain, and the server's residual** | -0.042, -0.040, -0.045 | Yes |

`s` is 0.021. The study is valid: float32 gained 0.14-0.16 in its last five rounds, and the control has `d` = +0.475.

- **The server's residual is needed.** Without it, the lag is three times as large, and seed 1 of the reference task loses 0.012-0.019 of AUC.
- **A site's residual is not.** It does not help the language model. On the reference task it helps (worst of 8 seeds: -0.003 against -0.009), but the gain does
  nearly as well (-0.004). It would have cost each site a copy of its blocks, and rules for held blocks, retries, crashes and rollbacks.
- **Why a gain.** The least-squares scale keeps 81% of a normal group's projection, and so 81% of what the sites have in common. The other errors average
  out over the sites, but that one does not. The gain is `<x, x> / <x, decoded>`. Its limit of 1.5 was not tuned: it keeps one outlier from inflating
  its group, and below 2 the error stays smaller than the group.
- **Do not read -0.04 as "better than float32".** The likely cause is a larger effective step, which this task rewards because its learning rate was not tuned.
  That was not tested. The format is 0.03-0.04 behind in round 5, 0.001 behind on the reference task on average, and 0.007 behind on DistilGPT2.
- The fifth format was chosen after the first results, and ran on the same three seeds. New seeds follow below. No larger model or GPU was available.
- The study has its own quantizers. On a million heavy-tailed values, the product's steps equal theirs, and its uploads differ by 0.2% of the norm.

Wrong guesses: that two residuals would pass, as they had at 0.66M; and that any enlarged scale is unsafe with momentum. The earlier failure (+0.37 in one of two
seeds) had an unbounded gain in both directions and no residual. The chosen format has +0.009, -0.023 and -0.016 with momentum, where `s` is 0.033.

## Confirmation on new seeds

The chosen format ran again with the same criterion, and passed. The final losses for seeds 3, 4 and 5:

| Model | float32 | Ternary | `d` | `s` |
|---|---|---|---|---|
| 21M | 4.5713, 4.5760, 4.5743 | 4.5312, 4.5301, 4.5284 | -0.040, -0.046, -0.046 | 0.002 |
| 0.9M, with Nesterov momentum of 0.5 | 4.9296, 4.8967, 4.9887 | 4.9607, 4.9053, 4.9875 | +0.031, +0.009, -0.001 | 0.047 |

The criterion is one-sided: at 21M, the difference is far outside the noise, in ternary's favor. On the reference task, the pathology AUC
changed by -0.0017 with seed 8. The corpus was rebuilt from the installed packages. The control was not repeated, and momentum never ran at 21M.

## A pretrained model through a cluster

`python -m benchmarks.learning.ternary.pretrained ENCODING` fine-tunes DistilGPT2's 42.5M parameters outside its lookup tables at three sites, with
`join_federation`. One seed; the held-out loss by version:

| Encoding | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| lossless | 4.287 | 3.797 | 3.698 | 3.634 | 3.578 | 3.541 | 3.505 | 3.475 | 3.454 | 3.431 | 3.410 |
| ternary | 4.287 | 3.835 | 3.708 | 3.656 | 3.593 | 3.552 | 3.513 | 3.485 | 3.461 | 3.438 | 3.417 |
| ternary without the gain | 4.287 | 3.860 | 3.729 | 3.674 | 3.618 | 3.576 | 3.538 | 3.510 | 3.486 | 3.464 | 3.445 |

In round 10, a site's TCP bytes were 11.40 MB up and 11.53 MB down: 14.9 and 14.8 times fewer than float32's 170.1 MB. Lossless took 99.8 and 95.7 MB.
The download grew by 0.12 MB over the first eight rounds, as the manifest listed more steps. The turnaround on modelled links was not measured.

## Design

| Question | Decision |
|---|---|
| Two bit planes, or 2-bit fields | Fields, by quarters of a group, which the compiler vectorizes like int4's nibbles. A fold of 25 reaches 20.4 GB of float32 per CPU second, against 15-19 for an AVX2 prototype with planes on another run. Encoding reaches 8.4, and 6.8 with the gain. A fold is limited by arithmetic, and the table lookup that int4 has would be the next step. |
| Equal bits in C and NumPy | A group's sums add its halves repeatedly, an order that no vector width changes. |
| The residual's name in the manifest | Its own field. In `optimizer_digests`, it would break the rule that the length identifies the optimizer. |
| Its value | `step - (new - old)`, not `step - decoded`. The rounding of the commit is then deferred too, and a checker can derive the residual from the versions alone. |
| Its cost | A float32 copy of the trained parameters, which replicas write whole for each version. Finalizing a chunk reaches 1.5 GB/s, against 2.7 with int4. So ternary saves the sites' links and costs the servers' disks. bfloat16 would halve that; it was not tried. |
| A change of `download` | The next step includes the residual in any encoding, so nothing is lost. |
| Groups that span tensors | They stay. Aligning them would make a payload's size depend on the layout. A tiny tensor beside much larger deltas is uploaded as zero, which the manual states. Buffers and constants are never encoded. |
| Checking | A step no longer shows its updates. The history checker takes them from the exact buffer, and the simulator from the outcomes. Both then require the encoding of the mean plus the derived residual. They detect a lost residual, one that survives a rollback (the checker), and the lightest of 400 sites (the simulator). |

The first deterministic test passed although the rollback kept the residual: none of its 11 schedules exposed that. Each unmasked schedule now rolls back to a ternary version.
80 further seeds passed, 20 of them masked. A mixed, extended fault run with 14 faults and 739 updates, before the gain was added, had no violation.
Nor had one after it, with 6 faults, two of them rollbacks.

## Every run

The corpus is the Python source of 14 open-source packages, as installed for the tests; `corpus.py` names them. The held-out loss at 21M parameters, where a run takes 21 CPU minutes:

| Upload | Download | Seed | Round 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|---|
| float32 | float32 | 0 | 5.8868 | 5.3474 | 5.1028 | 4.8929 | 4.7039 | 4.5534 |
| float32 | float32 | 1 | 5.9170 | 5.3706 | 5.0795 | 4.8666 | 4.7005 | 4.5367 |
| float32 | float32 | 2 | 5.9195 | 5.3696 | 5.1089 | 4.9064 | 4.7211 | 4.5788 |
| ternary | ternary | 0 | 5.9945 | 5.4058 | 5.1645 | 4.9769 | 4.8005 | 4.6544 |
| ternary | ternary | 1 | 6.0334 | 5.4191 | 5.1503 | 4.9616 | 4.7981 | 4.6431 |
| ternary | ternary | 2 | 6.0183 | 5.4228 | 5.1690 | 4.9889 | 4.8193 | 4.6735 |
| ternary | ternary+residual | 0 | 5.9824 | 5.3792 | 5.1273 | 4.9250 | 4.7389 | 4.5861 |
| ternary | ternary+residual | 1 | 6.0150 | 5.3873 | 5.1076 | 4.9050 | 4.7330 | 4.5713 |
| ternary | ternary+residual | 2 | 5.9991 | 5.3951 | 5.1312 | 4.9366 | 4.7523 | 4.6022 |
| ternary+gain | ternary+residual | 0 | 5.9250 | 5.3345 | 5.0788 | 4.8636 | 4.6672 | 4.5116 |
| ternary+gain | ternary+residual | 1 | 5.9563 | 5.3485 | 5.0560 | 4.8400 | 4.6643 | 4.4963 |
| ternary+gain | ternary+residual | 2 | 5.9512 | 5.3579 | 5.0871 | 4.8783 | 4.6837 | 4.5336 |
| ternary+residual | ternary | 0 | 5.9910 | 5.4013 | 5.1615 | 4.9672 | 4.7889 | 4.6400 |
| ternary+residual | ternary | 1 | 6.0237 | 5.4126 | 5.1432 | 4.9461 | 4.7803 | 4.6221 |
| ternary+residual | ternary | 2 | 6.0056 | 5.4190 | 5.1660 | 4.9807 | 4.8027 | 4.6565 |
| ternary+residual | ternary+residual | 0 | 5.9884 | 5.3845 | 5.1367 | 4.9313 | 4.7433 | 4.5887 |
| ternary+residual | ternary+residual | 1 | 6.0132 | 5.3917 | 5.1114 | 4.9037 | 4.7318 | 4.5687 |
| ternary+residual | ternary+residual | 2 | 6.0110 | 5.4039 | 5.1410 | 4.9460 | 4.7565 | 4.6055 |
| top+residual | float32 | 0 | 6.6351 | 6.0269 | 5.6769 | 5.4074 | 5.1993 | 5.0287 |

With `--width 128 --depth 2 --learning-rate 2e-3 --momentum 0.5` (0.9M parameters):

| Upload | Download | Seed | Round 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|---|
| float32 | float32 | 0 | 5.8625 | 5.4123 | 5.2532 | 5.1248 | 5.0111 | 4.8977 |
| float32 | float32 | 1 | 5.8705 | 5.4042 | 5.1926 | 5.0574 | 4.9726 | 4.8678 |
| float32 | float32 | 2 | 5.9173 | 5.4330 | 5.2551 | 5.1373 | 5.0381 | 4.9337 |
| ternary+gain | ternary+residual | 0 | 5.9108 | 5.4298 | 5.2668 | 5.1377 | 5.0209 | 4.9064 |
| ternary+gain | ternary+residual | 1 | 5.9286 | 5.4204 | 5.2191 | 5.0600 | 4.9596 | 4.8447 |
| ternary+gain | ternary+residual | 2 | 5.9858 | 5.4787 | 5.2776 | 5.1384 | 5.0268 | 4.9172 |

The AUCs of `python -m benchmarks.learning.ternary.reference_task`:

| Upload | Download | Seed | Pathology, round 20 | 40 | Common, round 20 | 40 |
|---|---|---|---|---|---|---|
| float32 | float32 | 0 | 0.8902 | 0.9102 | 0.9394 | 0.9437 |
| float32 | float32 | 1 | 0.8665 | 0.8980 | 0.9351 | 0.9407 |
| float32 | float32 | 2 | 0.8888 | 0.9128 | 0.9344 | 0.9396 |
| float32 | float32 | 3 | 0.8812 | 0.9034 | 0.9367 | 0.9421 |
| float32 | float32 | 4 | 0.8761 | 0.9073 | 0.9373 | 0.9423 |
| float32 | float32 | 5 | 0.8976 | 0.9120 | 0.9367 | 0.9417 |
| float32 | float32 | 6 | 0.8755 | 0.9074 | 0.9389 | 0.9423 |
| float32 | float32 | 7 | 0.8789 | 0.9031 | 0.9398 | 0.9446 |
| ternary | ternary | 0 | 0.8693 | 0.9059 | 0.9362 | 0.9420 |
| ternary | ternary | 1 | 0.8469 | 0.8795 | 0.9278 | 0.9380 |
| ternary | ternary | 2 | 0.8686 | 0.9057 | 0.9221 | 0.9374 |
| ternary | ternary+residual | 0 | 0.8778 | 0.9087 | 0.9385 | 0.9430 |
| ternary | ternary+residual | 1 | 0.8548 | 0.8891 | 0.9322 | 0.9397 |
| ternary | ternary+residual | 2 | 0.8768 | 0.9109 | 0.9305 | 0.9387 |
| ternary | ternary+residual | 3 | 0.8713 | 0.8989 | 0.9346 | 0.9410 |
| ternary | ternary+residual | 4 | 0.8644 | 0.8987 | 0.9351 | 0.9412 |
| ternary | ternary+residual | 5 | 0.8842 | 0.9102 | 0.9346 | 0.9411 |
| ternary | ternary+residual | 6 | 0.8588 | 0.9021 | 0.9373 | 0.9413 |
| ternary | ternary+residual | 7 | 0.8715 | 0.8996 | 0.9380 | 0.9437 |
| ternary+gain | ternary+residual | 0 | 0.8888 | 0.9105 | 0.9391 | 0.9436 |
| ternary+gain | ternary+residual | 1 | 0.8610 | 0.8942 | 0.9345 | 0.9405 |
| ternary+gain | ternary+residual | 2 | 0.8864 | 0.9132 | 0.9337 | 0.9396 |
| ternary+gain | ternary+residual | 3 | 0.8790 | 0.9023 | 0.9362 | 0.9420 |
| ternary+gain | ternary+residual | 4 | 0.8706 | 0.9044 | 0.9370 | 0.9421 |
| ternary+gain | ternary+residual | 5 | 0.8922 | 0.9111 | 0.9361 | 0.9417 |
| ternary+gain | ternary+residual | 6 | 0.8718 | 0.9076 | 0.9384 | 0.9420 |
| ternary+gain | ternary+residual | 7 | 0.8761 | 0.9004 | 0.9393 | 0.9444 |
| ternary+residual | ternary | 0 | 0.8775 | 0.9069 | 0.9381 | 0.9428 |
| ternary+residual | ternary | 1 | 0.8535 | 0.8865 | 0.9319 | 0.9390 |
| ternary+residual | ternary | 2 | 0.8794 | 0.9124 | 0.9271 | 0.9383 |
| ternary+residual | ternary+residual | 0 | 0.8874 | 0.9112 | 0.9396 | 0.9436 |
| ternary+residual | ternary+residual | 1 | 0.8614 | 0.8949 | 0.9345 | 0.9405 |
| ternary+residual | ternary+residual | 2 | 0.8873 | 0.9142 | 0.9338 | 0.9398 |
| ternary+residual | ternary+residual | 3 | 0.8793 | 0.9032 | 0.9366 | 0.9420 |
| ternary+residual | ternary+residual | 4 | 0.8718 | 0.9055 | 0.9371 | 0.9422 |
| ternary+residual | ternary+residual | 5 | 0.8918 | 0.9121 | 0.9362 | 0.9417 |
| ternary+residual | ternary+residual | 6 | 0.8683 | 0.9068 | 0.9385 | 0.9423 |
| ternary+residual | ternary+residual | 7 | 0.8769 | 0.9028 | 0.9392 | 0.9444 |

## Turnaround on modelled links

One verified round of `blockfed simulate tuvara --links tuvara-day --encoding ternary` at 569ad80, with servers and sites on 32 idle vCPUs of family 25, moved
29.3 GB each way. Its maximum turnaround was 65.7 s: 33.9 s of upload, 6.8 s of commit and 25.0 s of download. The slowest link needs 39.8 s, so
the ratio is 1.65, and the target of 1.25 is missed. It was a first round, and three replicas wrote the residual to one disk.

Smaller models with the same transfer times (`--scale X --round-seconds 600`) locate the excess. They had six workers and six site processes on a loaded machine.
Seconds beyond the slowest link's 19.9 each way, in two rounds:

| Scale | Upload | Commit | Download | Ratio |
|---|---|---|---|---|
| 0.1 | 1.9, 1.2 | 1.9, 1.5 | 2.3, 1.8 | 1.15, 1.11 |
| 0.25 | 3.3, 3.2 | 3.9, 3.5 | 6.5, 6.0 | 1.34, 1.32 |
| 1, above | 14.0 | 6.8 | 5.1 | 1.65 |

So no timer or round trip causes it; it grows with the bytes. Slow sites of 11 to 20 s all lost about the same 6 s of download, which suggests that they wait
for the CPU while the fast sites finish. The commit is almost all the vote, which writes the residual. A worker's profile is flat: 35% kernel, 34% Python,
7% fold and 5% norms. Counting bits made the norm 2.5 times as fast (42 to 104 GB/s). The target leaves 10 s in all, so it needs a
disk for each replica or a smaller residual, and sites on other cores.
