# Wire encodings

## Problem

At 300 Mbit/s, an average `tuvara` site needs 29 s for each direction, whatever the servers do. Only
fewer bytes help. A site must still hold exactly the committed version, because its next delta is
relative to it and the manifest's digests are its only proof. `docs/encodings.md` has the result.

## Downstream

These options were compared on paper; only the last was built.

| Option | Bytes | Why not |
|---|---|---|
| Quantize the new values | 1/3.9 | The error is relative to the weights, not to the much smaller step. Sites would hold something other than the version. |
| Commit the exact step, and send a quantized one | 1/3.9 | Sites drift from the version, and no digest can be checked. |
| **Commit the quantized step** | 1/3.88 | Chosen. The version depends on the encoding, so all sites share the setting. |

- The step names its base **by digest**, not by version number. Held blocks, rollbacks and prefetched
  candidates then need no special case: an entry copied into a later manifest is still true. A site
  that missed several versions still uses the step of a block that advanced only once.
- Steps are stored and replicated like any chunk, for 26% more commit traffic. As soft state they would
  vanish with a worker, and every site would fetch its share in full just when the cluster is degraded.
- Steps are not chained for stale sites. Up to three would be smaller than the full chunk, but each
  needs an earlier manifest, and only about a tenth of the sites is stale.
- A failed rebuild falls back to the full chunk. That covers a corrupt cache, and also a process that
  flushes subnormals to zero and so computes other bits.
- The rebuild is the fold kernel with one input of weight 1, so there is one decoder.

## Formats

One scale for 128 values gives 4 / (1 + 4/128) = 3.879. With 64 it would be 3.76, below the goal of
3.8. All scales come first, so that they are aligned and the elements are contiguous. The scale is at
least the smallest normal float32: a zero group needs no special case, and a subnormal scale would
have too few bits to keep elements within 127. A value that overflows an encoding is refused, never
saturated, because saturation would silently change an update.

On the wire the ratios are 3.88 up and 3.87 down. A model with many buffers, or with blocks of a few
hundred values, gains less, because buffers and the manifest do not shrink.

## Quality

The reference model's AUCs agree within 0.001 for each of three seeds. The fine-tuned ResNet-18 differs
by -0.004, +0.007 and -0.009, which is 2-4 of 450 test images, while seeds differ by 0.07. In
mid-training it differs by up to 0.13 in one round (seed 0, round 5) and then catches up. With no loss to
recover, error feedback was not built; it would cost each site another copy of its blocks.

## The simulator

Sites generate int8 payloads directly from tables of elements and scales, and the reference multiplies
the two in float64. Uploads therefore need no extra tolerance. A step adds half of its group's scale.
That looks loose at 0.4% of the largest step, but rounding errors fill the whole interval, so a much
smaller shift pushes some element out: leaving out the lightest of 400 sites is detected, in the
sampled mode too (`tests/simulation/test_reference.py`).

## A wrong measurement

The first byte count showed a reduction of 6-22x downstream. The benchmark added one constant to each
tensor, so many steps were identical, and a fetch downloads equal digests once. It now adds noise.

## Measurements of release 0.3.1

### Bytes and quality

One `Client`'s TCP bytes with uncompressed float32, divided by those with each encoding, as upload / download. They
include TLS, HTTP and the manifest. The updates come from AdamW at 5e-5 with 4 sequences of 32 tokens per step, lookup
tables are constants, and each round has that one site. `lossless` committed the same bits as float32
(`python -m benchmarks.wire_bytes DIRECTORY`).

| Pretrained model | float32 | `lossless`, 30 steps | `lossless`, 200 steps | `int8` | `int4` |
|---|---|---|---|---|---|
| BERT base | 343 MB | 1.45 / 1.45 | 1.37 / 1.37 | 3.88 / 3.88 | 7.53 / 7.52 |
| DistilGPT2 | 170 MB | 1.54 / 1.54 | 1.46 / 1.46 | 3.88 / 3.87 | 7.53 / 7.52 |
| T5 small | 176 MB | 1.72 / 1.72 | 1.59 / 1.59 | 3.88 / 3.88 | 7.53 / 7.52 |

Each doubling of the deltas relative to the weights costs `lossless` one more bit per value.

In the same benchmark, DistilGPT2 has 295 kB of LoRA adapters in one block with its frozen weights:

| LoRA site | `lossless` | `int8` | `int4` | Without the C extension |
|---|---|---|---|---|
| Upload | 269 kB | 279 kB | 261 kB | 12.6 MB |
| Download | 277 kB | 3.3 MB | 258 kB | 12.6 MB |

Final quality through a local cluster, by seed from 0, with each encoding in both directions:

| Model | float32 | int8 | int4 | int4 - float32: mean ± standard error |
|---|---|---|---|---|
| Reference model, 400 sites, 40 rounds: pathology AUC | 0.910 / 0.898 / 0.913 / 0.903 / 0.907 | 0.910 / 0.898 / 0.913 | 0.910 / 0.898 / 0.913 / 0.903 / 0.908 | +0.0000 ± 0.0001 |
| The same: AUC of the common tasks | 0.944 / 0.941 / 0.940 / 0.942 / 0.942 | 0.944 / 0.941 / 0.940 | 0.944 / 0.941 / 0.939 / 0.942 / 0.942 | -0.0000 ± 0.0000 |
| Pretrained ResNet-18, 6 sites, 16 rounds: accuracy on 450 digits | 0.976 / 0.982 / 0.911 / 0.969 / 0.987 | 0.971 / 0.989 / 0.902 | 0.976 / 0.982 / 0.882 / 0.973 / 0.991 | -0.0040 ± 0.0063 |

The errors of many uploads average out, but a step is quantized only once. So try int4 uploads with int8 downloads first.

```sh
int4='encodings = {upload = "int4", download = "int4"}'
python -m benchmarks.learning.pathology blockwise --config "$int4" --seeds 0 1 2 3 4
python benchmarks/finetune_resnet.py --settings "$int4" --seeds 0 1 2 3 4
blockfed simulate tuvara --scale 0.01 --encoding int4
```

### A slow link

Sites on 10 Mbit/s, with all four upload encodings allowed, 110 MB of blocks and rounds of 60 s. That is a tenth of 1.1 GB
and of ten minutes (`python -m benchmarks.slow_link --scale 0.1 --download D`). The `Client` trains for a fifth of a round.

| Counted in rounds, of 8 | `download = "lossless"` | `download = "int4"` |
|---|---|---|
| `Client` | 1 and 3 as int8; 5 and 7 as int4 | All, as int8 |
| `join_federation` and `join_continuously` | 2 as bfloat16; 4, 6 and 8 as int4 | 2 as bfloat16; 3-8 as int8 |
| A site on an unlimited link | All, as lossless | All, as lossless |

At full size and with lossless downloads, a `Client` counted as int8 in rounds 1 and 3 of 3. Later downloads are whole chunks. By
calculation they take 880 s, which leaves about 170 s of training in two rounds.

### Kernels

GB of float32 values per CPU second, out of cache, on an oversubscribed AMD EPYC with AVX-512
(`python -m benchmarks.kernels`):

| Kernel, C / NumPy | float32 | lossless | bfloat16 | int8 | int4 |
|---|---|---|---|---|---|
| Fold of 25 chunks | 13.8 / 8.5 | 9.9 | 19.3 / 4.9 | 19.7 / 3.7 | 19.8 / 2.6 |
| Norm | 17.0 / 18.3 | 12.9 | 30.3 / 5.4 | 33.3 / 6.1 | 26.6 / 3.1 |
| Encoding | | 3.2 | | 9.5 / 1.0 | 11.9 / 0.8 |

`lossless` selects AVX-512, AVX2 or portable code at run time; the last reaches only 0.6 on x86-64.
Adding a step and checking the digest together reach 3.4 for `lossless` and 3.3 for int8 (`python -m benchmarks.steps`).

## A link of 10 Mbit/s

On 10 Mbit/s, with 110 MB of blocks and rounds of 60 s, a `Client` counted in 4 of 8 rounds with lossless downloads, and in all with int4
(`python -m benchmarks.slow_link --scale 0.1 --download D`).
