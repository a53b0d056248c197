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
