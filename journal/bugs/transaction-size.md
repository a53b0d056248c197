# An oversized transaction ended every leader

**Found by** three independent tests, by models. A backup of 40 sites with 700 blocks restored but never started. The dashboard's checkpoint of 4,000 held blocks ended 14 leaders in 75 s. A roster of 100 sites with 250 modalities caused an election for each retry.

**Cause.** The size was checked inside the fenced write, where any exception ends the term. The restore point was split by key count alone, and a checkpoint's shard had no limit.

**Fix.** `Leadership.write_transaction` checks first and raises `too_large`. `split_puts` splits by bytes too. A roster is sent in batches of at most 500 kB. A restore drops the observations. An oversized shard is stored without its sites' contributions.

**Test.** `tests/coordinator/test_transaction_size.py`.
