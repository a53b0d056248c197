# Private steps failed on ordinary layers, and were charged

**Found by** an independent test of a site, by a model. `PrivateTrainer.take_step` raised for `ReLU(inplace=True)`,
`out += identity`, `nn.LSTM` and `nn.TransformerEncoderLayer`, and so for ResNets and DenseNets with `GroupNorm`.
The failed step was charged: epsilon 3.57 of 8 in a plan of 10 steps. Release 0.4.0 has the bug.

**Cause.** Opacus's full backward hooks stayed attached when they were disabled, and PyTorch forbids an in-place change
of a hooked layer's output. That also broke the site's own forward passes outside a step. The fallback to one patient
at a time covered neither the forward pass nor `TypeError`.

**Fix.** `BatchHooks` attaches the hooks for one batch. After any exception under them, autograd computes the same sample
one patient at a time, without hooks; an error that Opacus did not cause is raised there. Only a reduced loss raises
at once, because it would be valid for one patient. A layer that Opacus cannot copy, such as `nn.utils.weight_norm`, also falls back.

Nothing is refunded. Instead, two more layers are refused by their settings before the charge: instance norm with running
statistics, and an embedding with `max_norm`. After the guard has recorded a change without noise, a retry raises before its charge.

| Option | Result |
|---|---|
| Refund a failed step | Rejected: whether it fails can depend on the sampled patients |
| An uncharged trial batch | Rejected: it reads patients too, and the trainer cannot create a synthetic one |
| A new `GradSampleHooks` for each batch | Rejected by reading: Opacus deep-copies layers, which by then have the training loop's hooks |
| Accept trained layers with buffers, such as Swin's attention | Not done: a changed buffer would be detected only after a charge. The error names the parameters to freeze. |

**Tests.** `tests/privacy/test_dp_layers.py`; 11 of its 16 cases failed before. In a separate run, two steps of 21 models equaled a
reference of one patient at a time within about 1e-5 of the norm: among them ResNets, ConvNeXt, a ViT, MONAI's DenseNet, U-Nets and
SegResNet, BERT, Llama, a packed LSTM, checkpointing, TorchScript and `torch.compile`.

**Cost.** CPU time of a step with 256 patients and 61 small layers, alternately on a loaded machine: 195, 166 and 205 ms against
226, 178 and 160 ms in 0.4.0. A batch that fails once, as for lack of memory, makes that trainer use the slower fallback from then on.

## Two models that were refused at the trainer's creation

**Found by** a later independent test of private training, by a model.

- An instance norm in `model.frozen_statistics` raised `PolicyError`, because the trainer is created before the loop sets evaluation mode.
  Its mode is now checked only before each step's charge. Batch norm is still checked at the creation too, as in 0.4.0.
- A custom layer with a `torch.jit.script` function raised `PickleError` when Opacus copied it. That error now selects the fallback.

**Tests.** The last two of `tests/privacy/test_dp_layers.py`; both failed before.
