# A record layer on 256-bit AES-GCM

## Problem

TLS is [the largest pass](round-passes.md) of a lossless round. Without AVX-512, OpenSSL's AES-GCM uses 128-bit vectors, although an EPYC of family 25 has 256-bit VAES.
OpenSSL also copies each record three times to send it, and twice to receive it.

## Libraries

| Option | Result |
|---|---|
| OpenSSL 4.1.1, which `cryptography` bundles | Its disassembly has VAES for GCM only in the functions for AVX-512. |
| AWS-LC, in the `awscrt` wheel | Its symbols show GCM for 128-bit AVX and for AVX-512 only. |
| BoringSSL | Not tried: we found no package of its own makers, and conda-forge has none. Every site would have to build it. |
| Kernel TLS | The measured kernel lacks `CONFIG_TLS`. |

## Our own, as a bound

In [own_record_layer.patch](alternatives/own_record_layer.patch), OpenSSL performs the handshake, and 250 lines of C protect the later records. They encrypt from the payload into the
buffer of the system call, and decrypt from there into the payload. The wire stays TLS 1.3: such a client exchanged verified chunks with a server on OpenSSL.

CPU time to that with OpenSSL, by [transfer_cost.py](flat-requests.md#method) on two cores of family 26:

| | Worker, up | Site, up | Worker, down | Site, down | All |
|---|---|---|---|---|---|
| Lossless, AVX-512 hidden | 0.65 | 0.62 | 0.59 | 0.81 | 0.69 |
| Lossless, with AVX-512 for OpenSSL | 0.91 | 0.84 | 0.81 | 0.95 | 0.89 |
| int4, AVX-512 hidden | 0.76 | 0.74 | 0.65 | 0.87 | 0.79 |

I therefore expected a round to become 20-30% faster. **It did not.** Lossless `tuvara --scale 0.2` on 32 idle vCPUs of family 25, the second rounds of two alternating pairs of runs, in seconds:

| | p99 | Upload | Download | Server CPU | Site CPU |
|---|---|---|---|---|---|
| OpenSSL | 19.0, 18.5 | 9.2, 8.8 | 9.0, 9.0 | 245, 243 | 253, 264 |
| Our own | 17.0, 18.4 | 7.9, 8.4 | 8.4, 9.2 | 204, 214 | 239, 256 |

The servers saved 14%, the sites 4%, and the round 6%. With all cores busy, [passes over memory slow down the most](idle-cores.md#what-limits-each-target), and the copies that it removes stay in the cache.

## Decision

It stays a patch. Hospitals' updates should not depend on unreviewed cryptography, least of all for 6%. The patch also lacks key updates and AES-256, and was not fuzzed.
