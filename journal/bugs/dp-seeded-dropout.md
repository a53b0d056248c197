# A known seed let one patient shift the others' dropout masks

**Found by** an independent test of differential privacy, by a model. With `torch.manual_seed` and dropout, versions from
neighboring data sets were 34 clipping norms apart, against 6 from the noise alone.

**Cause.** `compute_losses` ran on the program's generators. Row i got the i-th mask, so one more patient changed every
later patient's gradient. The rows were right, so verifying them does not help.

**Fix.** Each batch runs with the global generators of PyTorch, NumPy and Python seeded by the operating system, and their
states are restored afterwards. PyTorch's CPU generator takes only 32 bits of a seed.

**Test.** `test_losses_use_secret_seeds_and_leave_the_global_generators_unchanged` in `tests/privacy/test_dp_trainer.py`.
