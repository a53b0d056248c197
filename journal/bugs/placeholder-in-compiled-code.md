# A blank image trained its encoder in compiled code

**Found by** an independent test of the site, by a model. With a positive count for a missing modality, the encoder's
weights moved by up to 0.058 in a compiled function and under TorchScript, and were committed.

**Cause.** No hook sees the inputs there, and only zero input had a sign in the values.

**Fix.** With a fixed input, each row of the entry layer's change has one magnitude, apart from weight decay: under Adam
for any input, and under every optimizer for a blank one. That raises `AmbiguousTrainingError`. A test for rank 1 was
rejected by reasoning: data also gives rank 1, in one step on one example or behind a frozen scalar head.

**Tests.** `tests/torch_adapter/test_unobserved_inputs.py`, with 24 correct programs that must not raise.

**TorchScript.** A hook does see the outermost call's arguments, and the module's graph shows where they go. `ScriptFlow`
raises if only fixed arguments reach a modality's blocks, which covers any placeholder and optimizer. It also names the
entry layers that read data, so a zero side input no longer raises. That exposed an error in compiled code: beside a
zero side input, a blank image was declared, because the untrained entry layer did not look fixed. Only trained ones decide now.
The first version missed that a recurrent layer reads its weights from a list, and so raised for its data beside a fixed side input.
A later independent test, by a model, found an `AttributeError` for a `ScriptModule` with a Python `forward`, which is now skipped.
Of 210 generated programs (7 encoders, 5 ways to call them), none with data raises; a placeholder was missed only in a dictionary with data.
Each entry of a dictionary is now an argument of its own, if the graph only indexes it by constant keys. Any other use, such as an assignment or a loop over it, keeps it one argument.
Tests: `test_placeholder_in_a_dictionary_with_data_raises_in_torchscript` and the next one.

**Later rounds.** Once every block had trained on data, the arguments were no longer read, so a round with only placeholders was declared even under `torch.compile(module)` and TorchScript.
Each round now reads them, until a call with the same structure has had data in every tensor. A program with a constant argument, such as a full mask, pays a synchronization in each call
and up to eight eager passes in each round, as it did in its first; that cost was not measured. Test: `test_fixed_argument_excludes_a_compiled_block_that_had_data_before`.

**Still open.** A patterned placeholder under SGD in a compiled function or on several ranks, and the other limits in `docs/pytorch.md`. No call is
visible there, and values cannot decide: with the fixed input x, SGD changes a linear layer's weight by `g x^T` and its
bias by `g`. One step on the single real example x gives the same values and the same gradients, for every x and g.

**Regression.** A later independent test, by a model, found that images with a constant border raised: only the first 256
columns were read. A hit is now confirmed on all columns. Test: `test_constant_border_is_no_blank_image`.

**Another attempt.** A prototype ran compiled code under `torch.compiler.set_stance("force_eager")` until each block had read data. It left out zeros, blanks and a mean image for a timm ViT,
in a compiled function under SGD and after `module.compile()`, and needs none of the signs above. It was not adopted: the first step of every round ran uncompiled, and so did every step of a round with
placeholders. A program that fits in memory only when compiled would fail, and the stance holds for the whole process. The false error for a constant first state stays open for the same reason.
