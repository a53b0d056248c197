# Optimizer state that was loaded late was published without noise

**Found by** an independent test of differential privacy, by a model. `optimizer.load_state_dict` after the creation of
`PrivateTrainer` put the momentum of earlier training into the next version: -0.9 times a patient's record.

**Cause.** The state was checked once, in the constructor. The guard's checksums covered only the module.

**Fix.** The guard also has checksums of the optimizer's state, including wrapped optimizers. `take_step` raises before it
charges the ledger. The module itself has only noisy values then, so it can still be sent and saved. A load, which may
write the state itself, first records any foreign change, and so cannot hide one.

**Test.** `test_optimizer_state_that_is_loaded_after_the_trainer_is_refused` in `tests/privacy/test_dp_trainer.py`.
