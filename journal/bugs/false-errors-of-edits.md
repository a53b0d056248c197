# Right programs got errors for their constants and edits

**Found by** independent tests of the PyTorch adapter and the client, by a model.

| Symptom | Cause | Fix | Test in `tests/torch_adapter/` |
|---|---|---|---|
| LoRA on `nn.MultiheadAttention` with a 16-bit base raised `ChangedConstantError` after about 55 steps. | That layer merges and unmerges in each forward pass. The errors add up, and the tolerance was fixed. | It grows with the square root of a tensor's observed rewrites. The base is sampled after steps 1, 2, 4, 8 and so on. | `test_peft_base.py` |
| A base that was held in bfloat16 and saved as float16 was refused. | Only single casts were known. | Both orders of the two casts are. | `test_peft_base.py` |
| A merged validation before a permanent merge raised `StaleWeightsError`. | Its rounding error counted as another edit of the base. | Rounding is no edit there. | `test_unchecked_tensors.py` |
| So did a merge that landed within 5% of an earlier base. | That counted as an exact return. | Beside an adapter's reset, only a copy up to rounding does. | `test_unchecked_tensors.py` |
| With a default device, joining raised. After `model.cpu()`, the device's memory stayed allocated. | The checks created their state without a device, and cached views of the parameters. | They name the host, and `submit` releases the views. Neither has run on a GPU. | `test_device_transfers.py` |

**What failed.** The growing tolerance had no limit, and a second independent test, by a model, moved a bfloat16 base by 8% in 256 steps without an error.
The total error is now at most 1/32 of the norm. Size cannot tell such steps from rounding: with width 128 and a rate of 0.001, PEFT's attention layer itself moved a bfloat16 base by
1.7% in 200 steps, 2.4% in 500, 3.9% in 1,000 and 8.8% in 2,000. Its long rounds therefore raise, since their adapter too has trained on another base.

**What was rejected.** A higher fixed tolerance would hide permanent merges. Those are found by the reset of their adapter, whatever the tolerance.

**Cost.** With a frozen base, one sample of each of its tensors for each doubling of a round's steps.
