# The simulator

The simulator shares a machine with the servers that it measures. It has to produce 441 GB of
distinct values per round at almost no cost, and still detect one light site that is miscounted.
Figures are from `journal/alternatives/simulator_values.py` on one core of a shared 32-core AMD
EPYC with 32 MiB of L3 cache, median of 5 interleaved runs.

## Generating chunks

Each option generates a 1 MiB chunk, checksums it, and reads it once more as encryption would.

| Option | CPU s/GB | Per `tuvara` round | Verdict |
|---|---|---|---|
| One reused buffer, as a transfer floor sends | 0.034 | 15 s | All values equal: a wrong weight is invisible |
| **Window at a hashed offset in a 5 MiB table** | **0.039** | **17 s** | Chosen |
| Reused buffer times a scalar | 0.065 | 29 s | Deltas are collinear, so a version is one number per chunk |
| Window in a 1 GiB table | 0.071 | 31 s | Needs shared memory between processes |
| PCG64 per chunk | 0.542 | 239 s | A quarter of the servers' whole CPU target |

The table stays in the cache, as the floor's buffer does, so neither side of that comparison pays
for reading its source from memory; the difference is 2 CPU seconds per round. A real site does pay
for it, on its own machine. Each process has a private copy of the table, and many copies compete
for one L3 cache. The 1 GiB row bounds that effect at 14 CPU seconds per round, against the
simulator. The servers gain nothing: they receive every byte through TLS into their own buffers.

The offset is `hash(chunk, base version) + site * stride` modulo a prime. A plain hash of all three
would give two of 400 sites the same window in 7% of the chunks (400² / 2 / 2²⁰).

## Values that compress like real ones

Uniform values in [-1, 1) hid the lossless encoding. Deltas are now `(weight + noise) - weight`, with weights near 0.04
and noise near 3e-4, of which 30% of the variance is common to all sites. `tuvara` then uploads 305.8 GB (1.44x) and
downloads 293.2 GB (1.50x).

We had planned to send slices of one encoded table. The encoding interleaves 16 bit streams, so a slice is no payload.
Encoding each chunk would cost about 200 CPU seconds a round at 2 GB/s. Whole chunks therefore draw on 47 cached
payloads for each parity of the base version. Sites share a payload in one chunk, but the choice is hashed again for
every chunk, so a miscounted site still shows. The measurements below used the uniform values.

## Tolerance

The worst-case bound for a float32 sum of n terms is n roundoffs. At 4,000 sites that is 20 times
the effect of the lightest site, so the check could not see that site missing. The measured error
hardly depends on n, because the terms have random signs. In roundoffs of the mean absolute delta:

| Sites | Elements | Largest error | Effect of the lightest site |
|---|---|---|---|
| 14 | 52M | 5.0 | 299,982 |
| 400 | 5M | 9.1 | 3,272 |
| 4,000 | 0.5M | 6.4 | 194 |

The tolerance is 32, plus one roundoff of the result. The tests show that a 10% error in the weight
of the lightest of 400 sites fails, with sampling too. Each version is checked against its verified
float32 parent, not against a float64 chain from version 0, so the tolerance does not grow with the
round count.

## Who is on time

Calling a site on time if its upload arrived before the deadline would make the check pass by
definition: a slow server would turn its victims into late sites. The classification uses only the
site's link and arrival time. For a late site only the server decides which round counts it, so the
reference takes that number from the site's outcome and requires the ledger to agree.

## Links

Kernel traffic shaping needs root and one class per site. A wrapper around `Network` needs neither.
It paces whole frames, so with 8 streams on a slow site's link (0.5 MB/s) each stream would be
silent for 17 s, which a server cannot tell from a dead peer and a real link never does. The wrapper
therefore opens only as many streams as keep that gap under 2 s. The link stays saturated.

## Many machines

A start time on the wall clock would put the machines' skew into the turnaround. Each process
measures its offset from the driver's monotonic clock instead, from the fastest of 8 probes. Local
and remote processes speak the same messages, over a socket pair or mutual TLS, so a local run
tests nearly all of a distributed one.

## A stall that paced links exposed

With 12 sites on emulated links and one worker killed, the second round's download took 11-13 s
instead of 2.7 s in 12 of 16 runs. The first guess, slow recovery from the fault, was wrong: the
server's logs were quiet. One site waited for the last 6,800 bytes of a reply until its 10 s timeout,
with an empty socket queue. The fault had only changed the placement, and so the reply's size.

aiofastnet 1.2 reads up to 263,168 bytes from a socket but delivers 262,144 at a time. If aiohttp
pauses the transport after that delivery, the rest stays in the TLS buffer, and after the resume it
is decrypted only when the socket has more. At the end of a body it never has. Servers receive
uploads through the same code. Commit f70ac68 shrank the read by one TLS record, so that one
delivery always emptied the buffer: no stall in 8 runs. The transport has since dropped aiofastnet;
`tests/transport/test_flow_control.py` keeps the case.

## 4,000 sites: unresolved

`tuvara --sites 4000 --scale 0.0002` with 3 workers and 3 site processes, on a 32-core machine at a
load average of 55-70, did not finish its first round in three attempts (the longest ran for 240 s,
set-up included). A profile early in the round had TLS handshakes at the top in every worker and
site process. In that run, the leader also lost its lease twice while all sites connected at once
during the set-up, so each process now connects 16 sites at a time. That did not make the round
finish within 85 s. Whether handshakes time out and repeat, or are only slow, is not yet measured.
