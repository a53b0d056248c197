# Packed tokens counted as examples under Lightning

**Found by** an independent test of the trainers, by a model. With a batch sampler without a `batch_size`, 8 examples counted as 400.

**Cause.** A callback sees only the collated batch, whose first dimension counted tokens.

**Fix.** The callback wraps the method with which PyTorch's iterators draw a batch's indexes, and reads their numbers in order from the trainer's iterator. Both are
private names; if the trainer's iterator is not found, the callback warns and uses the first dimension, as before.

**Rejected by reasoning.** The loader's mean batch size is far too low for a sampler that oversamples. Wrapping the sampler at `on_train_start` misses the batches that
workers have already prefetched, and a second pass over the sampler advances its random state.

**Tests.** `test_tokens_of_a_packed_batch_are_not_examples` in `tests/torch_adapter/test_lightning_hooks.py`, with persistent workers, truncated epochs and
a hook that reads the same loader.

**Batches out of order.** An independent test, by a model, suspected `DataLoader(in_order=False)`. Its workers return the batches in another order, so a batch got the smaller of its own size and
another's, also without packing. Such an iterator now counts as unobserved. Test: `test_batches_out_of_order_count_their_own_examples`.

With a `batch_size`, the last batch to arrive was still taken for the short one, so a full batch that the short one had overtaken was undercounted: 2 examples for 5.
The last batch now also gets the rows that the epoch's earlier ones lacked. Giving every batch the nominal size would overcount a short batch of packed tokens.
Test: `test_short_batch_out_of_order_counts_each_example_once`.

**Still open** for a loader with its own iterator or with `in_order=False`, and for several loaders. The tensor alone cannot decide: 6 rows are 6 examples in one program, and 2 packed ones in another.
Nor can it with `batch_size=1`: an item with 4 rows is a whole batch, or one example's tokens, with the same loader and values. It counts as one example, which never
weakens the example threshold (`test_item_that_is_a_whole_batch_counts_its_rows`).
