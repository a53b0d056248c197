# The end of an abandoned loop failed a compilation

**Found by** a model, as an occasional `KeyError` in a test that compiled after another test had left a selector open.

**Cause.** `torch.compile` traces the global forward hooks, and reads them again for its guards. A compilation allocates enough to start the garbage collector, which removed the hooks in between.
The backend is irrelevant. A program hits it by keeping an unfinished `join_federation` iterator in a reference cycle, as a stored traceback does.

**Fix.** Hooks are removed under the compiler's lock. During a compilation they only stop reporting, and their next eager call removes them.
`torch.compiler.is_compiling` was not used, because outside traced code its value depends on PyTorch's version.

**Cost.** None for a step.

**Test.** `tests/torch_adapter/test_call_hooks.py`, with the collector in the compiling thread and in another.
