# The PyTorch adapter

## Which blocks does a site declare?

A block that a site declares without having trained it pulls the average toward a zero delta, or
toward weight decay. That is the failure that block-wise aggregation exists to prevent. The example
counts are the first guard, but a site can state them wrongly, so the adapter also looks at what
training did.

The first guess was "any nonzero gradient". It is wrong for the case that matters most. An encoder
that is fed zeros has a zero gradient only in its first weight matrix. The first bias, or the
batch-norm shift, gets a real gradient and outputs a nonzero constant, so every later layer gets a
real gradient too. `alternatives/declaration_rules.py` runs six rules on six small cases:

| Rule | Zeros, biases | Zeros, batch norm | First LoRA step | Data in one of two stems |
|---|---|---|---|---|
| Any nonzero gradient | wrong | wrong | | |
| Any weight matrix has one | wrong | wrong | | |
| Every weight matrix has one | | | wrong | wrong |
| The first weight matrix has one | | | wrong | wrong |
| No layer has a gradient in its bias only | | | | wrong |
| **Any gradient, and some nonzero input** | | | | |

All six are right on real data and on zeros without biases. The errors in the last two columns are
the worse kind: the block is never declared by anyone, so it never leaves its initial value. No rule
on gradients alone was right everywhere, so a forward hook checks the input of the smallest module
around the block. It vetoes only if every argument of every call was zero, which cannot happen to a
block that saw data. The veto extends to the other blocks of the modality when the zeros entered its
first block, because a projection after such an encoder reads a nonzero constant.

What it cannot see: zeros that were normalized to a nonzero constant before the call, zeros beside a
mask of ones, and calls inside a compiled graph. There the example counts are the only guard.

Three more conditions came from going through real training loops:

- **The parameters must have changed.** Leaving an encoder out of the optimizer is a common way to
  freeze it, and it still gets gradients. Changed batch-norm statistics do not count.
- **The gradient must be finite.** `GradScaler` overflows on purpose in its first steps, and
  `0 * inf` makes the gradient of a masked head NaN, which is "nonzero".
- **Gradients are read by tensor hooks**, not from `.grad` at submission, which `zero_grad` has
  cleared by then. Frozen parameters get hooks too, for gradual unfreezing.

The hooks remove themselves at the first evidence. On a 6-layer transformer (one thread of a shared
AMD EPYC, CPU time, 7 alternating runs of 10 steps) a step took a median 161.7 ms without probes
(141-213), 163.1 ms with them (145-216) and 156.5 ms when all gradients were zero and the hooks
stayed (148-217). The cost is below that noise. On an accelerator each read of a flag is a
synchronization, so flags are read at calls 1, 2, 4, 8 and so on; no accelerator was available to
measure that. Under `torch.compile` the forward hook is a no-op that stays registered; a test
checks that three rounds compile once with `fullgraph=True`.

## When does the next round start?

After a submission, the loop waits for the update's outcome and only then loads the latest version.
Starting on any version above the base would keep a site busy, but one late update would then make
all of its later ones stale: the second update waits for the first to commit, and by then its own
base is one round old. Waiting also means that a restart only has to wait for the outbox, since a
counted update is always in a version above its base.

Leaving the loop with `break` does not wait. Python cannot tell `break` from an exception or Ctrl-C
there, and the wait can be a whole round. The update is accepted by then, which survives the loss of
a worker machine, and it stays in the outbox for the next start. `round_count` is the way to stop
that does wait.

## Loading

An undo for an interrupted load would need a second copy of the model. Instead everything that can
fail is checked first, and an interrupt completes the load before it is raised.

A module in bfloat16 may join a float32 federation. Subtracting the float32 base from its trained
values would upload the rounding error of the load as if it were training (for 1.001, an error of
0.001 against a typical step of 0.0001), so the adapter subtracts the rounded value.

The published all-MiniLM-L6-v2 file has 104 tensors and its module saves 103: `position_ids` is no
longer persistent. The first version reported it as missing. Constants are never uploaded, so a
module may now lack them.
