# A new optimizer kept the old one's rate or state

**Found by** an independent test of the rounds, by a model. After `learning_rate=0.5` and then `optimizer=adam`, a mean
delta of 0.01 gave a step of 0.25. After `nesterov`, `none`, `nesterov` on a held block, the old momentum returned.

**Cause.** The check compared with the block's initial optimizer and accepted any stored rate. A state was identified
only by its length.

**Fix.** A rate belongs to the optimizer in force when it was set. The `config set` action names the blocks whose
optimizer it replaces, and the next commit drops their state, also if they are held. The audit log already outlives a
leader, so no format changes.

**Test.** `tests/control/test_model_changes.py`: `test_change_to_or_from_adam_*`. The test before it relied on the kept
rate, and now passes one.
