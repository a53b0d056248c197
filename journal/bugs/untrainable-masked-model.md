# `init` accepted masked models that could not train, and crashed for a long name

Found by independent tests of masking and membership, by a model.

**Symptom.** With 700 blocks, every update was `too_large`. With an initial variance of 2,000, every update was `value_out_of_range`. A name of 40 Cyrillic letters raised `ValueError`.

**Cause.** The limit on JSON values counted the commas inside the envelope's string. `init` ignored `max_buffer_value`. A common name has 64 bytes, not characters.

**Fix.** A string counts as one value, and the envelope has a limit of its own before it is parsed. `init` refuses such a buffer, and more than 1,500 blocks, which
by calculation fit a message with the longest names. The authority's common name is truncated.

**Tests.** `tests/masks/test_model_limits.py`, `tests/security/test_authority.py`.
