# Each job's first update missed its round on a slow link

**Found by** `benchmarks.slow_link`, which a model wrote.

**Cause.** The first estimate of the upload time was the download's, or a tenth of the round. A cached version downloads in no time.

**Fix.** `UploadTimer` stores its estimate in `upload-seconds`, and the next job starts from it. It uses at most a third of a round: an estimate from an
outage would otherwise leave no time to train, and a job without an update never corrects it. A site's very first job after `blockfed fetch` still has no estimate.

**Test.** `test_next_job_starts_from_the_last_estimate`. The benchmark was not run again.
