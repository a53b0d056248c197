# The tests on other releases of Python and PyTorch

A model ran them on CPUs, because the package permits Python 3.11 and PyTorch 2.6 or later, and CI has one combination.

| Python, PyTorch | Tests | Passed | Failed |
|---|---|---|---|
| 3.12, 2.6 | `tests/torch_adapter` | 845 | 12, and one file that imports a private name of a later release |
| 3.14, 2.16 | `tests/torch_adapter` | 844 | 47 |
| 3.14, 2.16 | All others, except `tests/faults` | 3,346 | 8 |

| Failures | Cause | Result |
|---|---|---|
| 12 with 2.6 | Its FSDP2 raises on CPUs, in `record_event`. Nine show that traceback, and three are FSDP2 tests whose ranks exit or stall. | FSDP2 is untested with 2.6. |
| 46 with 2.16 | The tests call `torch.jit.script` or `script_method`, which it has removed. | The package calls neither. |
| 1 with 2.16 | A site with 96 MiB of blocks peaked at 195 to 207 MiB; the limit is 192, and 2.13 takes 186 to 189. | Not examined further. The float32 case passes. |
| 2 with 2.16 | It refuses the file format from before 1.6 under `weights_only`. | The error blamed the content, and now names the format too. |
| 4 on 3.14 | `asyncio.shield` logs an exception that nobody awaits. | [Fixed](bugs/shielded-exception.md) |
| 1 on 3.14 | After a broken pipe on one connection, the test's own `ssl` client raised it on the next. | The test checks the two in the other order. |
| 1, intermittent | Independent of the release | [Fixed](bugs/link-probe-rejected.md) |
