# A fetch returned chunks of zeros

**Found by** a model that read the transfer code, and shown by an independent test of the client, by a model.

**Symptom.** With writes to the cache delayed and workers killed, `blockfed fetch` exited with 0 and a tenth of the
values at zero. Under random stalls and kills, 3 of 521 fetches were wrong and 98 raised `KeyError`. A late write also
replaced values that the site had trained in place.

**Cause.** `run_transfers` abandons a blocked thread after 1 s, so that a timeout stays prompt. The retry shared its
`VersionCache` with that thread, which later removed its chunk from the next version's missing set, or wrote into the
returned arrays.

**Fix.** Each transfer thread records its cancelled transfers until they end, and a fetch waits for them before its
retry. That wait can be cancelled, and a cancelled fetch never exposes its buffer. `VersionCache` also refuses to build
a `Version` unless every chunk has a checksum.

**Test.** `tests/cluster/test_transfer_threads.py`: `test_fetch_does_not_retry_while_an_abandoned_thread_writes` and
`test_version_with_a_missing_chunk_is_not_exposed`.

**Notes.** A guard in `store_chunk` cannot work: a step is added in the tensors' own memory before that call. A new
buffer for each retry would double the memory, and the retry's streams would still queue behind the blocked thread. An
abandoned upload thread shares only a progress counter and checksums, and verifies each chunk that it reads.
