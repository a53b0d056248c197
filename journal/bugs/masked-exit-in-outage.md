# A masking site ignored SIGTERM in an outage

**Found by** independent tests of the loops and of masking, by a model. The process still ran 45 s after SIGTERM, and had written nothing.

**Cause.** A masked or differentially private update needs a reply of the leader before its encoding. Both loops waited for that while SIGTERM was deferred.

**Fix.** `OutboxWrite` cancels that wait, but never the encoding, 5 s after SIGTERM or an exception. The training is then saved relative to its base, which the
continuous loop reads from the cache's file. Saving it as kept blocks would be simpler, but would drop it once other sites advance the block.

**Tests.** `test_masking_site_saves_its_training_at_sigterm_in_an_outage`.
