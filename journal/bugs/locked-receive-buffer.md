# An upload to a slow reader timed out

`test_slow_arrival_is_progress[write]` failed once on a loaded machine. With 14 to 20 copies of it on two cores, about a third failed.

## Cause

On short paths the receive buffer was [locked](../transport.md) at 2.4 MB. Linux charges a packet's whole allocation to the buffer, so small packets
can fill it before the announced window ends. An unlocked buffer then grows, and a locked one drops the packet.

Each failing server had read exactly its full buffer, about 1,130 frames, and then received nothing for the whole timeout. The sender's
retransmissions had presumably backed off during the 7 s of slow reading; no packet trace was taken.

My first guess was the site's CPU budget, which 20,000 small frames might exhaust. The longest pause between two frames was only 0.26 s.

## Options

| Option | Timeouts |
|---|---|
| Locked, as before | 6 of 20 |
| Locked, with `TCP_WINDOW_CLAMP` at half of the buffer | 2 of 16 |
| [Unlocked once the reader is slow](../alternatives/unlock_slow_reader.patch) | 13 of 40 |
| Locked, with frames of 2 MB after the slow ones | 0 of 46, but that changes the test, and a real link has small packets too |
| **Never locked** | 0 of 74. No buffer grew beyond 2.9 MB. |

The lock had gained no CPU time. It had reduced the queued bytes of a saturated server with 400 connections from 1,063-1,264 MB to 790-873 MB, which
is the cost of this fix; that was not measured again. Admission still bounds the bytes that sites may send.
