# Encrypting each step once

## Problem

Every site downloads the same steps, and a worker encrypts and copies them for each connection. With lossless steps,
OpenSSL, its copies and the kernel take three quarters of a worker's download phase ([streaming.md](streaming.md)).

## The alternative

A worker encrypts each step once with AES-GCM, writes it to a file, and serves that with `sendfile` on plain TCP. Only the
key travels over mutual TLS. `alternatives/encrypt_once.py` measures both paths for 100 sites and steps of 1.3 MB.
CPU seconds per GB in three alternating runs, on an AMD EPYC of family 26 at a load average of about 60 on 32 vCPUs:

| | Worker | Site, with BLAKE3 |
|---|---|---|
| **TLS for each connection** | 0.70, 0.66, 0.74 | 0.65, 0.59, 0.65 |
| Once, and `sendfile` | 0.43, 0.45, 0.47 | 0.68, 0.71, 0.63 |

That is 1.6x for one connection on loopback, where the sender also runs the receiver's TCP code. An earlier patch of the whole
product, with 160 sites and 3 workers, cut the workers' download phase from 10.2 to 2.4 CPU seconds, or 27% of their round. It
also bypassed HTTP and the event loop, and its sites, which read on threads, rose from 20.4 to 25.3 s. An HTTP cache could serve
the same files, and sites could fetch them during the vote; neither was measured.

## Why it lost

- **No forward secrecy.** A member can leak a key of 16 bytes instead of a model, and that key opens recorded traffic.
- **A second path through each hospital's firewall.** Proxies and the gateway expect TLS, so the present path would remain too.
- **No authentication by itself.** Every member has the key, so only the manifest's digest proves the sender. Anyone could use
  up the bandwidth, unless each URL is signed and expires.
- **Traffic analysis.** Equal ciphertext shows an observer which blocks, and so which modalities, a site has.
- **Nonces become our problem.** A key and nonce must never cover two plaintexts, also after a worker's restart.

Sites gain nothing, and on one machine they need most of the download's CPU time. Reconsider it if the workers' CPUs,
and not their links, limit a real deployment's downloads.
