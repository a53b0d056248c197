# The callbacks miscounted examples

**Found by** independent tests of the trainers and the site, by models. A text block advanced with 640 examples at a
threshold of 1,000, and with 16 reports at a threshold of 512. A detector's update held 25 epochs at a limit of 2.

| Cause | Fix |
|---|---|
| Hugging Face: the size in the arguments, which `auto_find_batch_size` and `split_batches` override | The prepared loader's `total_batch_size` |
| Lightning: the first tensor's first dimension, which is the channel count in a list of images | The sampler's size, limited by the epoch, if any list or tensor of the batch has that length |
| Each modality got its share of the data set, whatever the sampler drew | Of a subset, only the rows that it must contain, unless the counts describe that subset |

No estimate is right for a weighted sampler, so such a site is warned, and Lightning's callback takes `count_examples`.
The estimate for a subset is a lower bound, which suits the threshold but delays `max_local_epochs` for a partial modality.

**Tests.** `test_batches_count_with_the_size_that_the_trainer_has_found`, `test_list_of_images_counts_each_image` and
`test_sampler_of_a_subset_counts_only_the_rows_that_it_must_draw` in `tests/torch_adapter`.
