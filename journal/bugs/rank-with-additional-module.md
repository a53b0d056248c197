# A rank with one more submodule had its calls misread

**Found by** an independent review of the PyTorch adapter, by a model.

**Symptom.** If one rank had another submodule, such as a meter, merging the ranks' calls raised `IndexError`, or credited them to the wrong layers.

**Cause.** The summaries of [the ranks' evidence](placeholder-on-several-ranks.md) named a module by its index in the model.

**Fix.** They use its path, as for parameters. A module that the owner lacks is skipped.

**Cost.** One more pass over the modules in each round.

**Test.** `test_calls_of_a_rank_with_an_additional_module_are_merged` in `tests/torch_adapter/test_zero_input.py`.
