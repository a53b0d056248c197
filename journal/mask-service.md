# The mask service

The operator saw every site's update. Secure aggregation had to keep what the rounds already allow: one message from each site, any
dropout, uploads that cross a deadline, and different contributors for each block.

Pairwise masks (SecAgg+) need a fixed cohort through four stages. One-shot committee protocols need threshold or lattice primitives that
`cryptography` lacks. Homomorphic encryption gives every site one secret key, and servers that cannot read versions. So a site masks with a seed
that only a second organization can decrypt, as in DAP. The price is the assumption that the two do not collude.

## Trust

| Question | Options | Choice |
|---|---|---|
| Which certificates? | Only the federation's: the operator could issue itself an etcd member or an administrator. Only the service's: every replica and worker needs a second identity and connection pool. | Two ports. Nothing on the public one is secret from the operator, so it uses the federation's authority. |
| Who maps chunks to blocks? | The prototype took the block and the chunk from the request. Asking for one chunk as two blocks, whose members differ by one site, yields that site's mask. A schema at the service would come from the operator too. | Each site signs its chunk ranges and scales. The service has no schema, and holds sections that differ or overlap. |
| An invalid member in a seal | Refusing the seal blocks the round for ever: the coordinator has already fixed the members, and the roster can change in between. | The seal succeeds and holds that member's sections. The coordinator checks envelopes beforehand, so this is rare. |
| Which seals are kept? | All: the store grows by every envelope. | The latest, with each site's last base. Increasing round numbers and bases imply the rest. |
| A restart while one peer is absent | Replicas start after 30 s, unless a worker or site attests a newer disk. The mask service has no witness that it trusts. | No grace period. After an outage of two nodes, both must return. A forgotten seal cannot be repaired, and a delay can. |

The scale follows from the sum of the weight limits. A fixed capacity would have to cover 10,000 sites of unknown size, which leaves a
small federation a few bits. The exact sum would change with each registration, and invalidate the pending updates. Rounding it up to a power
of two costs at most one bit, but the second site's registration still refused the first site's update. So the capacity is also at least 16 times the largest
limit, which costs three equal sites 2.4 more bits.

## Speed

A `tuvara` round needs 441 GB of keystream. `alternatives/mask_keystream.py` generates and adds it, in GB/s. These are medians of
three alternating runs on a shared AMD EPYC with VAES, at a load average of 13 on 32 cores.

| Cipher interface | Values in one call | 1 thread | 4 threads | 4 processes |
|---|---|---|---|---|
| CTR, as in the prototype | 2^15 | 2.9 | 2.8 | 12.4 |
| CTR | 2^18 | 3.3 | 10.6 | 10.1 |
| CTR | 2^19 | 3.5 | 8.0 | 9.5 |
| GCM encryptor | 2^15 | 5.4 | 2.7 | 20.0 |
| GCM encryptor | 2^18 | 5.6 | 13.0 | 19.9 |
| GCM encryptor | 2^19 | 6.6 | 13.6 | 19.6 |
| **`AESGCM.encrypt_into`** | 2^19 | **7.3** | **19.5** | 21.6 |

Two guesses were wrong. GCM does more work than CTR, but runs about twice as fast in this OpenSSL, and its ciphertext of zeros
is a CTR keystream. Pieces that fit the L2 cache gain nothing, and with threads they lose all scaling to the GIL. With one call for
each chunk, threads come within 10% of processes, which would need shared memory for the sums. More than 4 threads were not measured.

`benchmarks/mask_service.py` ran three real nodes on 4 shared cores, at a load average of 13 to 36, so its times are rough.

| Masks are added | Seal | Seal and all sums | CPU in the round |
|---|---|---|---|
| After the seal | 0.19 / 0.25 / 0.19 s | 26.8 / 30.6 / 25.3 s | 92 / 92 / 88 s |
| **On hints, except the last 25 updates** | 0.23 / 0.21 / 0.12 s | 3.1 / 4.1 / 2.8 s | 116 / 118 / 114 s |

Hints shorten the wait 8 times, for 28% more CPU, which includes the idle nodes' polling. They are only a cache: a served sum is always
corrected to the sealed members. The first plan sent a hint with each grant. Every upload that misses the deadline would then be subtracted after
the seal, so the hint is sent when an upload completes.

## Weights

The 80% rule bounds the largest weight, but two sites can still hold nearly all of it. Counting only members above some share towards K would
hold honest blocks with one small site, and a member just above any tolerable share conceals almost nothing. The threat model states the limit instead.
