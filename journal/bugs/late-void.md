# A late void committed a version without its updates

**Found by** a test of the limits that the documents admitted, by a model. The workers restarted 7 s into an extension
of 10 s, and the version committed 0.1 s after the void.

**Cause.** Only a sealed round restarted its extension.

**Fix.** Every void does, up to three times in a round.

**Test.** `tests/deterministic/test_accepted_updates.py`: `test_void_at_the_end_of_an_extension_starts_another_one`.
