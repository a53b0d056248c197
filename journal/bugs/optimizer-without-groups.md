# ZeRO with DeepSpeed's Muon raised `IndexError`

**Found by** an independent test of the connectors, by a model, with DeepSpeed 0.20.4.

**Cause.** ZeRO steps each parameter group in turn, so Muon's auxiliary Adam has no group in some calls. Three checks for a schedule-free optimizer read `param_groups[0]`.

**Fix.** They share `has_train_mode`, which reads every group. No other code indexes the groups without their length.

**Test.** `test_optimizer_without_groups_takes_a_step` in `tests/torch_adapter/test_steps.py`.
