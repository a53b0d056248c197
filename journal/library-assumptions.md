# What the code assumes about its libraries

The code was compared with each library's source or documentation, and tried where that was possible.
Versions: etcd 3.4.16, OpenSSL 4.0.1 and 4.1.1 through cryptography 49 and 51, pyOpenSSL 26.5.1, h11 0.16.0,
aiohttp 3.14.5, safetensors 0.6.2 and 0.8.0, PyTorch 2.13. Each **fixed** mismatch has a regression test.

## etcd

Paths are in `etcd-io/etcd`, and numbers are its issues. The sources read were of several releases.

| Assumption | Source | Finding |
|---|---|---|
| An acknowledged write is on disk | #14370, #14394; the changelogs of 3.4.21 and 3.5.5 | **Fixed.** False for a single member before those releases, so for the pinned one. See below. |
| Every release from 3.4 on keeps its members equal | `tests/robustness/README.md`; #13766, #14685 | **Fixed.** 3.5.0-3.5.5 can diverge after a crash, and `etcd` on `PATH` is preferred to the pinned build. They are refused. An external cluster's version is not checked. |
| A transaction has at most 128 comparisons, and 128 operations in each branch | `checkTxnRequest` in `v3rpc/key.go` | The client's check agrees. **Fixed:** voiding a round with more than 125 refusals exceeded it. |
| A request has at most 1.5 MiB | `DefaultMaxRequestBytes` | The check agrees. **Fixed** in three callers: a batch counted entries although JSON needs up to 600 bytes for a metric's name; the list of voided sites had no bound; nor had the number of chunks in the placement. |
| A put may not overlap a delete | `checkIntervals` | Agrees |
| Stored refusals expire | Our use of the operation limit | **Fixed.** A commit pruned 100, so more than that per round grew without bound, in etcd and in the leader. |
| The gateway uses the protobuf field names, omits zeros and ignores unknown fields | `registerGateway` in `embed/serve.go`, with both generations of grpc-gateway | Agrees |
| A reply may be limited to 4 MiB | Newer releases set `MaxCallRecvMsgSize` to 2 GiB | Pages shrink on that error, so both work |
| Pages of a range are read at one revision | `test_etcd_store.py` | Holds. Compaction keeps a minute; a slower read fails, and the term starts again. |
| Revisions never decrease | #17780 | It needs compacted revisions that only delete. Each of our transactions also puts a key, and `EtcdStore` refuses a lower revision. |
| A learner answers only status and serializable reads, and is promoted at 90% of the log | `isRPCSupportedForLearner`, `readyPercent` | Agrees; the supervisor waits for 100% |
| NOSPACE and CORRUPT alarms | The tests in `tests/metadata`; not compared with the source | An alarm's member ID may be 0 before 3.4.22, which the reply's default allows for |
| Flags lose `experimental-` in 3.6 | The 3.7 changelog removes the old names; other projects' flag lists for 3.6 | Agrees. 3.6 and 3.7 were not available to run. |
| Every socket requires TLS 1.3 | Tried | etcd also accepts 1.2, with a client certificate. The threat model now says so. |

An oversized transaction raised `ValueError` in the driver, which ended the replica. The next leader would
find the same state and build the same transaction.

With `strace` delaying each sync of the log by 300 ms, a single 3.4.16 member acknowledged six writes in
21-89 ms. A linearizable read passes through the next iteration of the Raft loop, which starts after that sync.
With one such read after each transaction, they took 314-399 ms. Clusters of three or five are not affected.

## OpenSSL, pyOpenSSL and the C record loops

| Assumption | Source | Finding |
|---|---|---|
| `SSL_read` returns after a bounded amount of work | `_records.c`; TLS 1.3 allows any number of key updates, and padding | **Fixed.** The loop read on until its buffer was full or the socket empty, so an enrolled site could hold the event loop. The test uses one-byte records, because the bindings cannot send a key update. |
| A key can encrypt any amount | RFC 8446, section 5.5: 2^24.5 records, or 389 GB | **Fixed.** Pooled connections between workers live for ever, and the bindings have no `SSL_key_update`. A server closes a connection after 128 GiB, between requests. |
| A connection without a certificate is cheap | Measured: 18 kB, and 70 kB after the first message | **Fixed.** Their number had no limit. The CPU time of a flood, 0.4-1 ms for each, still has none. |
| The error queue may be left as it is | `SSL_get_error(3)` of 3.0 requires it to be empty | With a planted error, reads on 4.0.1 and 4.1.1 still report that they need input. Older releases are excluded by `cryptography>=49`. |
| `SSL_set_bio` frees the old input BIO and takes no reference to an unchanged output BIO | `SSL_set_bio(3)` | Agrees. pyOpenSSL's own pointer to the first BIO dangles, and is never used. |
| No BIO outlives the memory that it borrows | Read | The C loop copies unread input before it frees its buffer. The Python loop drops its buffer only when the BIO is empty. |
| "Needs input" means that the BIO is empty | pyOpenSSL's `Connection.__init__` sets `SSL_MODE_AUTO_RETRY` | Agrees |
| Writes are never partial | pyOpenSSL enables partial writes; the session clears that mode and writes to memory | Agrees. A cancelled write shuts the socket down. |
| A peer's key update works | Tried twice on one connection with `openssl s_client` | Holds |
| Sessions are never resumed | Tried with the standard library's client | Holds. 4.0.1 sends a ticket that it then refuses. |
| Both ends verify the chain and the key usage, and the client the node's name | pyOpenSSL's `set_verify`, which installs no callback; `test_identities.py` | Holds |
| Truncation is detected without `close_notify` | Every body has a length or a last chunk | Holds |
| The private bindings exist in every permitted version | pyOpenSSL 26.5.1 permits cryptography 49-51 | The transport's tests pass on 49.0.0 and 51.0.1 |

## h11 and aiohttp

| Assumption | Source | Finding |
|---|---|---|
| h11 refuses every transfer encoding but `chunked`, and conflicting lengths | `h11/_headers.py` | Agrees |
| aiohttp never repeats a transaction | `IDEMPOTENT_METHODS` in `client.py` excludes POST | Agrees |

## safetensors and PyTorch

These were tried on the installed releases.

| Assumption | Finding |
|---|---|
| `save_file` stores a tensor's values | **Fixed.** It stores the memory, so a lazily conjugated or negated view silently lost its sign. |
| It refuses only tied tensors | **Fixed.** It refuses any overlap, such as a slice beside its whole. |
| Every state tensor has an address | **Fixed.** A sparse buffer raised an error that named nothing. |
| A rename makes our own writer safe | **Fixed.** Exports and fetched files were not synced, and had mode 0644. |
| `safe_open` validates the offsets that `ModelFile` then uses | Holds for truncated files, trailing bytes and repeated keys. Unaligned, empty and scalar tensors are read correctly, and float8 is a named error. |
| Loading in place works for any module | Holds for parametrizations, LSTMs, channels-last, expanded and transposed views, integer parameters and extra state. Lazy and inference-mode modules get PyTorch's own clear error. |

460 tests of the transport, the store, the kernels and the cluster also pass with the lowest permitted minor
releases of the dependencies, NumPy 2.0 and pydantic 2.12 among them. PyTorch 2.4 was not tried.

## Defaults

Every warning and stated limit was reread. [Votes](votes-and-storage.md), [relayed calls](leader-election.md),
[restores](restore.md) and the [norm guard](norm-guard.md) have their own entries.

| Limit | Decision |
|---|---|
| The gateway forwarded 128 ports of each worker machine, to whatever listened there | The operator states the count. The running cluster cannot supply it, because a new worker needs its route before it starts. |
| Prometheus's certificate expired after two years | It is valid as long as the authority. It reads only metrics and can be revoked; renewal would need a process beside Prometheus. |
| A replica with an old disk starts after 30 s if its only witness stays absent | Kept. That takes two faults. Waiting for ever would make the loss of one machine during a power cut need a restore. |
| `node reissue` leaves the old key valid | Kept. It works without a running cluster, and `node revoke` covers every key of the directory. |

## A replica's memory

The leader gained 1.6 kB per round over 5,500 rounds. The same workload, three sites, a 16 kB model and a new
client every second round, ran for 15,000 rounds with `mallinfo2` and `sys.getallocatedblocks` sampled.

- Live objects grow by two per round on every replica: a version's number and digest. The leader's surplus
  ends by round 10,000, probably as pydantic's cache of JSON strings fills.
- The heap's free space grew in steps of 1.9 MB. `pathlib` interns each file name, so the interpreter keeps
  rebuilding its table of interned strings, and the old table leaves a hole. `RecordStore` alone gained 3.8 MB
  from version 3,000 to 30,000, and nothing once it used strings as paths.
- A wrong guess was connections: from 16,000 to 36,000 of them, a server gained 52 kB.

| Resident MB gained, one run each | Leader | Followers |
|---|---|---|
| Rounds 250-15,000, before | 16.2 | 10.8, 8.5 |
| The same, after, with other changes too | 10.5 | 7.1, 5.1 |
| Rounds 2,500-15,000, after | 7.0 | 4.1, 2.2 |

The leader's remaining 0.56 kB per round would be 29 MB a year with ten-minute rounds. Its free space grew by
only 0.3 MB in the last 5,000 rounds, but no bound is shown. Packing the digests would save about 0.15 kB
per round and still be linear, so it was not done.
