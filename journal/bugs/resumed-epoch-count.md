# Lightning's resumed epoch undercounted its last batch

**Found by** an independent test of the trainers, by a model. With 9 examples in batches of 4 and a checkpoint after the first batch, the resumed run trained 8 examples and reported 5.

**Cause.** Lightning continues `batch_index`, but a loader without a saved state starts again. The epoch's last batch is then a full one, and the callback limited it to the size of the short one.

**Fix.** With PyTorch's own samplers, the position is the number of batches that the loader's iterator has yielded.

Another sampler may skip the trained rows itself and still report its whole length, so that rule would count a short batch's packed tokens as examples.
A resumed epoch therefore uses the number of indexes that the sampler has drawn for each batch, which was already recorded for samplers without a `batch_size`.
That costs one entry in a queue for each batch. With `in_order=False`, the estimate remains.

**Test.** `test_resumed_epoch_counts_its_last_batch` has all three cases.
