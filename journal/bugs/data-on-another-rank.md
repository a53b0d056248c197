# Right counts raised if only another rank had a modality

**Found by** an independent test of the site, by a model. Rank 0 had zeros for its slides, rank 1 had data, and the encoder's
first layer was frozen. `submit` raised `AmbiguousTrainingError`.

**Cause.** Only rank 0 recorded inputs. It inferred other ranks' data from a trained entry weight, which a frozen layer lacks.

**Fix.** Every rank runs the loop, so each now keeps an `InputLog`, and `gather_state` merges the kinds of input into the
first rank's. The other ranks never reset theirs: the check applies only until a block has trained on data once. A flag
"this block read data" would not do, because dropout after a placeholder looks like data to the next block.

**Early exits.** An independent test, by a model, suspected that these gather no inputs. Under DDP, the continuous loop then sent nothing. It now gathers
them when SIGTERM ends a `finish_step`. In any other early exit, a collective could pair with another rank's next one. So each rank also
writes its kinds of input to the process group's store, in the forward pass that changes them, and the first rank reads those at an early exit. That write precedes
the reduction of that pass's gradients, and happens at most eight times for a block in a loop.

**Test.** `tests/torch_adapter/test_rank_inputs.py`, under FSDP2 and DDP. Zeros on both ranks still raise.
