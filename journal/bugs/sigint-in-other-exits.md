# SIGINT after SIGTERM still interrupted most exits

**Found by** an independent test of [the first fix](sigint-after-sigterm.md), by a model. The last three rows were found while reproducing the others.

| After SIGTERM, SIGINT arrived | Effect |
|---|---|
| In the save of `join_federation`, or in its gathering of FSDP2's shards | The round's training was lost. |
| At the program's own handler, which calls `sys.exit` | The steps since the last snapshot were lost. |
| In a normal exit, because the program's own SIGTERM handler only set a flag | The submission or the wait for the upload was interrupted. |
| By Ctrl-C, in a wait of a continuous block's early exit | It had no effect and printed nothing. Without `timeout`, the wait for persisting is unbounded. |
| In a merge | The steps since the last snapshot were lost. |
| A second time, between the first `KeyboardInterrupt` and the exit's start | Likewise |
| In the save after `break`, once `SystemExit` was raised there | Python ignored the `KeyboardInterrupt` that replaced it, and the program ran on. |

**Cause.** Only two code paths deferred SIGINT, only with Python's default handler, and only if SIGTERM preceded their start. The deferral had no limit.

**Fix.** SIGTERM installs a SIGINT handler around the current one, until the last loop ends. It defers the first SIGINT wherever SIGTERM's own effect is deferred, and in the gathering.
Elsewhere it calls the previous handler at once. It drops further ones for 10 s, and delivers any later one at once, so every wait can be interrupted. A deferred or dropped SIGINT prints a message.

**Cost.** After SIGTERM, a program's SIGINT handler is called at most once in the first 10 s.

**Wrong guess.** Installing it once was not enough: with `torch.multiprocessing.spawn` and two DDP ranks, 8 of 20 runs still lost the round.
The first SIGINT can interrupt the SIGTERM handler itself, so the installation is repeated there, and at the start of each deferral. Then 0 of 24 runs lost it.

**Rejected by reasoning.** Deferring around all of `join_federation`'s cleanup would include an unbounded wait, and would miss a second SIGINT just before it.

**Still open.** A SIGTERM handler that the program installs inside the loop replaces blockfed's, so the loop does not observe the signal, and SIGINT acts as a plain Ctrl-C.

**Tests.** `tests/torch_adapter/test_sigint_after_sigterm.py` raises the signals inside each of those code paths. Every case failed before the fix.
