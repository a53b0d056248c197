# The upload phase after one decoding

All figures are from a 32-vCPU AMD EPYC (family 26) at a load average of 30-180. The same pass in two simultaneous runs differed by up to 50% in CPU time,
so the decisions rest on short bursts that alternate within one process.

## Runs of frames

The interpreter took 2.1 of the workers' 6.5 CPU seconds of a lossless upload, or 0.4 ms for each frame. Halving its function calls had not changed that:
0.3.1 took 2.1 s beside it, with as many native reads. I suspect the caches: 1.4 MB of payload evict the 1 MB of L2, so each frame loads the
event loop, a dozen coroutines and the validation again. Cache misses were not counted.

Now the poller's callback parses the next frame's start itself, and resumes the handler after up to 8 frames. The wire format is unchanged. Anything
but a large frame that fills one HTTP chunk goes to the ordinary parser. Complete frames are delivered before an error, and within 0.5 s.

[upload_cost.py](alternatives/upload_cost.py): one worker's CPU time with runs, divided by that without. Quartiles of 25 alternating bursts of 32 sites:

| Frames in a request | Lossless, about 900 µs for each | int4, 230-370 µs |
|---|---|---|
| 5 | 0.81, **0.88**, 0.98; repeated: 0.82, **0.91**, 0.99 | 0.80, **0.94**, 1.09 |
| 18 | 0.84, **0.88**, 0.95 | 0.89, **0.92**, 0.96 |

| Further option | Result |
|---|---|
| Drain the socket, instead of taking turns of one frame | 0.92 against 0.91, and other requests wait longer |
| That callback in C | Not built. The poller and the callback are about 4% of the worker's samples, and it would be a parser of untrusted input. |
| A staging arena | Not built. Without threads there is one heap, which is already resident and on huge pages: allocation is 1-2% of the samples. |

**A whole round does not show this gain.** On an idle machine of family 25, the upload of `tuvara --scale 0.2` took 9.2 s at d30736d, without runs,
and 8.7-10.6 s in five single runs of different settings at a85444d. The expected gain is about 3% of that phase's CPU time, which is below this spread.

A run takes only free staging memory. The first version did not, and 400 streams that wait for a slow disk could have held 4 GB.

## Batches of small uploads

A group of 8 int4 updates of `tuvara` has half the bytes of the float32 sum that replaces it, so compaction used more memory than it freed.
A batch of 25 has only twice the bytes of its backup. Both thresholds now count an upload by its share of float32.
`tuvara --scale 0.07 --encoding int4` on 3 workers, one run of each, side by side:

| Group, batch | Compactions | Prepares | Batches | Backups, GB | Workers' CPU s: fold, all |
|---|---|---|---|---|---|
| 8, 25 | 14 | 22 | 8 | 0.86 | 0.82, 9.5 |
| 64, 25 | 1 | 12 | 11 | 1.17 | 0.66, 9.9 |
| **64, 100** | 0 | 7 | 7 | 0.85 | 0.57, 9.1 |

The total is within the noise. The leader sends each worker 14 commands instead of 44.

## Handshakes

A site closes a connection after 30 idle seconds, so a real round has a handshake for each site and worker, which a quick benchmark's second round lacks.
In one such round with a small model, OpenSSL took a quarter of the workers' time and a third of the sites'. Medians of 300 alternating handshakes in memory, ms:

| | Client | Server |
|---|---|---|
| Before | 1.17 | 0.84 |
| Without the root certificate, for which each end verified its own | 1.03 | 0.65 |
| **Also one key share, not three.** The group is still X25519MLKEM768. | 0.70 | 0.60 |
| Resumption, with the default key shares | 0.69 | 0.33 |

Resumption stays off, because a session would outlive its certificate.

## Other workloads

Upload seconds, and the servers' CPU seconds in the whole round, of 0.3.1 and of ddaafa4 side by side. They include the other changes of this release.

| Workload, in two runs | 0.3.1 | New |
|---|---|---|
| 3,000 blocks of 2,000 parameters, 12 sites; round 2 | 14.9 (28), 13.1 (21) | 10.0 (15), 11.5 (16) |
| `tuvara --scale 0.001 --sites 100`; mean of rounds 2-4 | 1.6 (2.6), 1.4 (2.5) | 1.4 (2.1), 1.2 (1.9) |
| Secure aggregation, 140 sites at scale 0.01; round 2 of one run, at 7a9486d | 4.4 (6.9) | **6.8 (7.7)** |

The last row uploads 3.1 GB instead of 1.6, because [every chunk is now wide](masked-precision.md) in a small federation. Lossy links were not measured again.

## What limits the phase now

- **Lossless:** the kernel, OpenSSL and their copies are about half of the workers' time, and 60% of the sites'. That part is the wire floor.
- **int4:** the interpreter, with about 0.7 ms for each request and 0.2 ms for each frame at a worker.
- **The leader** needs 5-9 ms for each site on this machine, in one process, so 2-4 s for 400. No function has over 10% of that. Its deep copies of
  default values (4%) and a timer for each request were removed, which was too little to measure here.
