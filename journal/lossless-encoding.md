# The lossless encoding

## Problem

Bytes are the cost of a hospital's link and of nearly all server CPU time, and int8 cannot be a default
because it changes the result. `docs/encodings.md` has the format and the current figures.

## Options

A preliminary study compared codecs on 44 real updates. Speeds are GB of float32 per CPU second.

| Option | Median ratio | Decode | Why not |
|---|---|---|---|
| zstd level 1 | 1.24 | 1.2-1.3 | Too little, too slow |
| Byte planes and Huffman coding | 1.50 | 1.3-1.4 | Costs a worker more than the bytes that it saves |
| The difference from the base in ULPs, then Huffman coding | 1.58 | 2.5-3.1 | Workers would need every base version |
| Fixed point without trailing zeros, as one bit stream | 1.46 | 11-16 | The starting point |

The product keeps the last idea and changes its layout:

- **Sixteen interleaved bit streams** replace the prefix sum of field positions. A row is one expanding
  load and a few shifts, the encoder is the same loop backwards, and one source serves every vector
  width. The NumPy decoder needs no loop over groups, because the headers are a section of their own.
- **A 2-bit exponent offset for each lane** costs 0.25 bits per value, and a lane's maximum needs no
  horizontal operation.
- **A bitmap** reduces a group of zeros from 2 bytes to 1 bit.

Nine chunks of distilgpt2 after AdamW, on an oversubscribed AMD EPYC, in cache, in one run:

| Layout | Ratio, 30 / 200 steps | Encode | Norm |
|---|---|---|---|
| One stream, AVX-512 VBMI2 | 1.522 / 1.419 | 1.6 | 13.1 |
| Interleaved, AVX-512 | 1.536 / 1.453 | 2.5 | 7.3 |
| Interleaved, AVX2 | The same | 2.2 | 4.3 |
| Interleaved, portable | The same | 0.4 | 0.5 |

The layout changes were not measured separately. A base width of 3, 4, 5 and 6 bits below a group's mean
length gave 1.529, 1.534, 1.536 and 1.536.

**Wrong guess:** the interleaved decoder was expected to be the faster one. It is 1.8 times slower: it takes
about 33 vector instructions for a row, because it derives widths and masks in 32-bit lanes, where the
single stream does that for 32 bytes at a time. The decoder [later did the same](worker-cpu.md#the-decoder). The portable
build is slow on x86-64, where SSE2 has no variable shifts; it has not been timed on ARM.

## Decisions around the codec

- **The schema fixes the precision, and the declaration the compression.** A new value in the schema would
  have changed its digest, and so excluded existing federations.
- **The update ID hashes the uncompressed payloads**, at the cost of a second XXH3 pass. An index from content to
  ID would be one more durable file, and would not recognize the pending updates of release 0.1.0.
- **The outbox keeps a stored update** when a retry has another encoding. Replacing its two files is not atomic.
- **Admission reserves the uncompressed size**, because the sizes of all chunks do not fit in a declaration.

## Submit rate

BERT base over loopback to 4 workers, on 32 oversubscribed cores, in alternate runs. The differences are
within the noise, so the encoder roughly pays for itself even without a slow link.

| Update | float32, GB/s | lossless, GB/s | The site's CPU seconds: float32, lossless |
|---|---|---|---|
| 30 steps | 0.54, 0.70, 0.74 | 0.79, 0.91, 0.92 | 0.53-0.60, 0.53-0.55 |
| 200 steps | 0.89, 0.74, 0.77 | 0.82, 0.82, 0.75 | 0.55-0.59, 0.52-0.62 |

The workers' CPU time for a round has not been compared.

## Fuzzing

`tests/aggregation/fuzz_lossless.c` ran 326,795 inputs of up to 20 kB in 200 s under AddressSanitizer and
UndefinedBehaviorSanitizer, with all three instruction sets, and found no error.
