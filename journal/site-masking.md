# Masking at a site

A site has to turn its update into masked integers for at most 0.5 CPU s per GB, and 1/15 of what Flower's SecAgg+ needs.
Its retries must stay retries, although every encoding draws a new mask. [mask-service.md](mask-service.md) has the other side.

## Retries

An update's ID was a hash of its plaintext, with which a server could confirm a guess.

| ID | Problem |
|---|---|
| A hash of the masked bytes | A repeated `blockfed submit` becomes a second update, and is refused as a duplicate. |
| The same, with a local index from the plaintext's hash | The index must outlive the outbox entry, and be repaired with it after corruption. |
| Of the masked bytes, with a seed derived from the content | It needs a cryptographic pass before the masking pass. A collision of the existing 64-bit checksums would repeat a mask. |
| **An HMAC of the plaintext's ID, under a key of the site** | One ID can come with two masks. |

The last needs no state. To keep one mask, the outbox stores the first draft under a file lock, and every sender uses the stored entry. So a masked upload
waits for the sync that a plaintext one overlaps. Only a lost outbox gives an ID a second envelope. The HMAC also covers the weight limit, capacity and K,
because a refusal is final for its ID, and an update refused for an old capacity could otherwise never be sent again.

## Weights and scale

The site asks for the latest version number at each encoding. Caching it with the fetched version would let a site encode during an outage,
but would give every slow site a staleness of 0.

The first scale subtracted the number of sites from 2^30, for their rounding. Each registration would then have invalidated the pending updates.
A constant 2^20 costs 0.1% of the range.

An operator can shrink other sites' weights through their multipliers, limits or staleness. A bound in the site's policy was first rejected, since it
protects mainly the other sites. That was wrong: see [privacy-review.md](privacy-review.md).

## Cost

CPU s per GB, on a shared 32-core AMD EPYC at load averages of 12 to 65. Equal runs differ by 30%.

| One cached 2 MiB chunk | |
|---|---|
| NumPy and AES-CTR, in pieces of 2^13, 2^14, 2^15, 2^16 values | 0.82, 0.87, 0.70, 0.65 |
| The keystream alone: CTR; GCM, which gives the same bytes with VAES | 0.28-0.32; 0.13-0.14 |
| GCM and one C pass for the range check, rounding and addition | 0.21-0.25 |

So GCM gained about 0.17 and the C pass about 0.3. The real encoder runs on eight threads, where each step cost 1.5 to 1.7 times as much as on
one core: 0.32 for the keystream, 0.22 for the C pass and 0.11 for the norm.

| Change, in the whole masked encoding | Before | After |
|---|---|---|
| An output buffer for each thread. Wrong guess: allocation was not the cause. | 1.21 | 1.27 |
| Keystream pieces of 128 KiB in place of 1 MiB, for the cache. Each call hands over the GIL. | 1.27 | 1.74 |
| **The norm in the C pass**, after the keystream became one call | 0.92, 0.93 | 0.89, 0.82 |

A plaintext encoding cost 0.40-0.48 in those runs. It reads and subtracts the base.

## The simulator

Simulated sites reuse encoded payloads, but masks cannot be reused, so they mask at each read. The reference allows half a unit for each contributor.
With the default `max_delta` of 1, that would hide a missing small site among 400, so the simulator uses 1/64.
