# The class token's checks broke two programs, and a real row is omitted

**Found by** an independent test of [those checks](class-token-placeholder.md), by a model. Release 0.4.0 trains and sends in each case.

| Program | Symptom | Cause | Fix |
|---|---|---|---|
| FSDP2 with a frozen scripted module in `ignored_params` | `AttributeError` in the first forward pass | A scripted module's `_parameters` has no `get`. | `in` and indexing |
| A frozen stem in a selective checkpoint that saves additions | The backward pass raises for a wrong shape. | The checkpoint's dispatch mode cached the check's addition. The recomputation skipped the check, so the model got its result. | The forward and gradient hooks disable dispatch modes. |

Every other check of a call was visible to modes too, so the fix is in the common hook. The mode of `make_fx` stays, because it shows that no value can be read.
The checks of an optimizer's step remain visible, since no checkpoint contains a step. The tests' device trace is a mode itself, and keeps the checks visible to count their transfers.

**Results.** 37 layouts ran before and after, in one process with 1 and 4 rows and under FSDP2, and some under DDP and in the continuous loop. Only these two programs changed.

**Cost.** A forward and backward pass of a tiny encoder on one row of zeros, in three alternating runs on a busy machine, took 1.8, 1.5 and 3.0 ms of CPU time before, and 2.1, 1.8 and 2.1 ms after.

**Tests.** In `tests/torch_adapter`, `test_class_tokens.py` has both programs. `test_call_hooks.py` requires that a mode sees the same operators with and without the hooks.

## Open: one real row beside an activation

A stem reads a zero side input, and one real row enters as a decoder's memory, in a round of one step or repeated on each rank. The block is omitted with a warning, or raises beside a class token.
A call with an activation records none of its constant arguments, so only the stem's zeros remain. By value, that row is like a placeholder's mask or positions.

Both attempts sent the real rows under DDP. Each also declared a placeholder that is omitted now, so neither was kept.

| Rule | Placeholder that it declared |
|---|---|
| Record a floating-point row of such a call | Zeros beside a constant padding mask or Llama's rotary positions, with one step or the count 1: 4 of 4 programs |
| Different digests on two ranks are data for any argument | Zeros beside a padding mask whose length differs between the ranks |

The expected failure is in `tests/known_issues/test_data_outside_calls.py`.
