# Design journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Names and
figures are those at the time of the decision; [the manual](../README.md#documentation) describes the current release.
`alternatives/` has the code of the designs that lost.
