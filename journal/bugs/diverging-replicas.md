# DDP replicas trained from different weights

**Found by** independent tests of the trainers and the site, by models.

| Trigger | Cause | Fix |
|---|---|---|
| Lightning creates its process group in `fit`, inside `join_federation`, so each rank acted as the site | The group was looked for only on entry | An update raises `ConfigurationError` if a group has appeared since |
| Only rank 0 ran the loop, and two barriers passed for the broadcast of two parameters | A group counts all collectives alike | The elements that are broadcast are counted too |

`WORLD_SIZE` on entry was not used, because `torchrun` may start independent sites. Version counters cannot show a
broadcast of `parameter.data`.

**Tests.** `test_process_group_that_appears_inside_the_loop_is_refused` and
`test_loop_on_one_rank_raises_unless_the_program_broadcasts` in `tests/torch_adapter/test_data_parallel.py`.
