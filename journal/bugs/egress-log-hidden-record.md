# A record could be hidden in the egress log

**Found by** an independent test of membership, by a model.

**Symptom.** Without its digest, a sent update was shown as an incomplete line, and `--expected-digest` passed.

**Cause.** An incomplete line and a record enter the chain with the same bytes.

**Fix.** `site log` shows the content of such a line, and says that it may have been sent. Another hash input would have
broken existing chains.

**Test.** `test_command_shows_a_record_whose_digest_was_cut_off` in `tests/privacy/egress/test_egress_log.py`.
