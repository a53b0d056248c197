# A report or a kept model had other weights than its version

**Found by** independent tests of the PyTorch adapter, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| Inside `torch.autocast`, every version got the first one's metric. | Autocast caches each parameter's cast until its outermost block ends. | `TensorWriter`, which makes every write on every rank, clears that cache. |
| After a schedule-free optimizer's `eval()`, a round reported 0.423 for a version with 0.343, and a saved final model had 50.5 for 55.45. | The load was in training mode, and `eval()` moved the weights by the iterate's lead. | While the shared parameters have the bits of a whole version, `eval()` leaves them in training mode. A continuous loop loads the final version in the program's mode. |
| A request and an export gave 0.9064 for a reported 0.8995. | The version's private blocks were kept in training mode. | They are kept in evaluation mode, and the module gets its former bits back. |
| Under FSDP2, a round reported 0.0083, and the kept model had 0.0173. | The ranks' mean of the private statistics was saved, and each rank evaluated its own. | Each load scatters the mean of every buffer that differs between the ranks. |

**What was rejected.** Setting the iterate to the weights at a loop's last load would restart the averaging of programs that join once for each round.
Keeping the weights at `train()` too would make every update a difference of training-mode weights, which are the worse model. So a program
that loads in evaluation mode, calls `train()` and then evaluates still measures other weights, as it would without blockfed. Comparing the weights in
`report_evaluation` would refuse programs that measure first and report after training.

**Cost.** None in a step. With a schedule-free optimizer, one checksum of the shared parameters at each load and `eval()`, and one host copy of the private ones for each version.

**Test.** `tests/torch_adapter/test_loaded_version.py`.
