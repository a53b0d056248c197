# A blank image trained its encoder in compiled code

**Found by** an independent test of the site, by a model. With a positive count for a missing modality, the encoder's
weights moved by up to 0.058 in a compiled function and under TorchScript, and were committed.

**Cause.** No hook sees the inputs there, and only zero input had a sign in the values.

**Fix.** With a fixed input, each row of the entry layer's change has one magnitude, apart from weight decay: under Adam
for any input, and under every optimizer for a blank one. That raises `AmbiguousTrainingError`. A test for rank 1 was
rejected by reasoning: data also gives rank 1, in one step on one example or behind a frozen scalar head.

**Tests.** `tests/torch_adapter/test_unobserved_inputs.py`, with 24 correct programs that must not raise.

**Still open.** A patterned placeholder under SGD, 16-bit weights, and the other limits in `docs/pytorch.md`. The opposite
error, a refusal of a zero side input under TorchScript, needs the data flow; no fix was built.

**Regression.** A later independent test, by a model, found that images with a constant border raised: only the first 256
columns were read. A hit is now confirmed on all columns. Test: `test_constant_border_is_no_blank_image`.
