# The check of frozen statistics refused correct updates

**Found by** an independent test of the client, by a model, before the release of 0.3.1. 0.3.0 has no such check.

**Symptom.** `ConfigurationError` for a trainer that saves a moving average or a mean of checkpoints, and for a state
dict with an encoder that the site never loads.

**Cause.** The check required exact equality with the base or its 16-bit casts, in every block of the base.

**Fix.** A variance may drift by 2^-11 before the casts, and by 128 epsilons after them. Only the blocks that the
site's modalities permit are checked, declared or not, because an undeclared encoder still feeds the trained blocks.

**Notes.** `is_accumulated_rounding` is too narrow here. After 20,000 float32 steps on 20,000 constant values, an
average had drifted by up to 2.4e-7 with the decay 0.9, 1.3e-5 with 0.999 and 1.7e-4 with 0.9999. An average that is
computed in 16 bits can drift by whole steps, and is then still refused.

**Test.** `tests/cluster/test_buffers_in_files.py`: `test_moving_average_of_frozen_statistics_is_accepted` and
`test_frozen_statistics_are_checked_only_for_the_modalities_of_the_site`.
