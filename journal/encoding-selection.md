# Selecting and changing encodings

## Problem

At 10 Mbit/s, 1.1 GB takes 609 s as lossless, so such a site misses every ten-minute round. Making the whole federation
lossy for its sake is a poor trade, and the choice was fixed at `blockfed init`. `docs/encodings.md` has the result.

## Who selects, and from what

These options were compared on paper; only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Who | The coordinator, at admission | The outbox would have to hold float32, and checksums and persisted copies would change after the declaration. |
| | **The site, before it declares** | An update has one encoding for its whole life. |
| Size | From the layout | A LoRA site would quantize 0.3 MB because its frozen model is large. |
| | **Encode exactly, and again if that is too slow** | Only a slow site pays twice, and its upload takes 100 times as long. |
| First rate | The download's | Links are asymmetric, and a cached version gives none. |
| | A file in the site's directory | It does not help the first round, and a job may move to another network. |
| | The probe of `site check` | Up to 64 MB from each of 400 sites at once would measure the replica. |
| | **Probes that grow from 0.5 MB** | They end once one lasts 1 s, or its rate suffices for the most exact encoding. |

Two consequences were not obvious:

- The update ID hashed the encoded payloads. A retry that selects another encoding would have been a second update,
  refused as a duplicate. The ID now hashes the payloads in the schema's encoding, which also keeps the IDs of 0.2.0.
- The loops start an upload 1.5 upload times before the deadline. After one int4 upload, only int4 would ever fit again.
  So the timer scales its measurement to a more exact encoding.

A loop that starts from a cached version knew nothing of its link, and on a slow one it started its first
update too late. In `benchmarks.slow_link`, that update counted in the second round, as bfloat16. It now
[starts from the last job's estimate](bugs/first-update-late.md), if there was one.

## Changing them

The schema is immutable, and 0.2.0 sites parse it, so it keeps only encodings that they know. The real ones are settings.
Refusing a removed encoding at once would lose the updates in outboxes, and the accepted ones of a voided round. A grace
period in seconds would make a clock decide. So the state records the latest version at each removal, and compares bases.

## int4

Adjacent values in one byte would need a shuffle to decode. With the two halves of a group in the low and the high
nibbles, the compiler vectorizes the plain loop: a fold of 25 reaches 19.4 GB/s, against 22.2 for int8.

A chunk with one small adapter is dense in a lossy encoding. For LoRA on DistilGPT2, with 0.29 MB of adapters, int8 steps
take 3.3 MB. Sparse lossy uploads and int4 steps are therefore recoded as lossless, with the same values, and take
0.26-0.28 MB. int8 steps are not, because 0.2.0 sites would then download whole chunks.

## Finalization

`advance_chunk` made six NumPy passes: divide, scale, add, norm, minimum and maximum. One C loop now does them, with equal
bits for every optimizer. GB per CPU second in three alternating runs on an oversubscribed machine, without a server optimizer:

| Step | Before | After | Before, with digests | After, with digests |
|---|---|---|---|---|
| None | 4.2, 5.8, 3.0 | 10.2, 12.9, 8.1 | 2.2, 2.6, 2.0 | 4.1, 4.8, 3.8 |
| Lossless | 1.4, 1.7, 0.9 | 2.2, 1.8, 2.3 | 1.2, 1.1, 0.7 | 1.4, 1.1, 1.2 |
| int8 | 4.2, 4.6, 1.7 | 3.9, 3.5, 3.4 | 2.2, 2.5, 1.3 | 2.3, 2.2, 1.8 |

The guess that those passes dominated a lossless step was wrong. The encoder (3.1 GB/s) and BLAKE3 over 1.7 times the
chunk (3.9 GB/s) do, and together allow about 1.3. Both are limited by arithmetic, so more fusion cannot help much.
Nesterov and Adam still compute their direction in NumPy, and did not change beyond the noise.
