# A fake pass hides a placeholder, and a strict export raises

**Found by** an independent test of the PyTorch adapter, by a model. Both are open, and no fix was attempted.

| Symptom | Cause | Suggested fix, untested |
|---|---|---|
| After one pass under `FakeTensorMode` or `make_fx`, an encoder that read only zeros in that round was sent, with a positive count. With real inputs, that pass raised `DataDependentOutputException` in 0.4.0. | By reading: a fake tensor's values are unreadable, which counts as data and as a gradient. | Record no call while a fake mode is active. |
| `torch.export.export(strict=True)` raises `Unsupported` inside a loop, as in 0.4.0. It works before the loop, and with `strict=False`. | The global module hooks. PyTorch 2.13 fails likewise with any global pre-hook. | None. |

**Tests.** The expected failures in `tests/known_issues/test_unproven_training.py` and `tests/known_issues/test_strict_export.py`.
