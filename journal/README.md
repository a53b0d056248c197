# Design journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Names and
figures are those at the time of the decision; [the manual](../README.md#documentation) describes the current release.
Each `bug-*.md` records one bug: who found it, its cause, the fix and its test.
`alternatives/` has the code of the designs that lost.
