# The guards admit two kinds of fault, and refuse one honest count

**Found by** a review of the documented limits, by a model.

## Two inflated counts hid each other

Two sites with a count of 10^9 beside six of 1,000 shared 80% of the weight.

**Cause.** A count was refused only beside the largest other one, and a refused update's count stays a sample.

**Fix.** The sites' largest counts are sorted. Up to half of the sites are refused together if their smallest count is
20,000 times the largest of the rest, after the allowance for steps.

**Still open:** a smaller common fault is limited, with an alert. The single site's factor of 1,000 would refuse two
honest sites of 60,000 examples beside three of 16 in every round, which train today. The leader receives the same
numbers in both cases, so no threshold is right for both.

**Test.** `tests/coordinator/test_guard.py`: `test_two_sites_that_count_tokens_are_refused`, and the two after it.

## A masked count that would be limited

It is refused, even if it is honest. The site has applied its weight before the masking, and a sum modulo 2^32 has no term that a server could scale down.

**A failed attempt: accepting it in full.** On real processes, with counts of 10, 10, 10 and 2,500, the refusal lets the block advance with three sites. Without it, the mask service withheld the sum,
and the block was held for all four. Having the site mask with a lower weight [was built for dominant sites, and removed](withheld-block.md).

## A 1,000-fold fault at a site with many steps

**No fix is possible from what a site sends.** The expected failure has a site with 300 steps and 1,000 times the norm of
the others, which take 10. An honest site sends the same numbers. On a quadratic loss of 100 values, with PyTorch's SGD
at a rate of 1e-6:

| Momentum | Its gradient / the others' | Its norm / the others' |
|---|---|---|
| 0.9 | 1 | 70 |
| 0.9 | 15 | 1,053 |
| 0.99 | 1 | 383 |
| 0.99 | 3 | 1,150 |

At equal steps, the guard admits a gradient of 100 times the others'. The reference task also has honest deltas of 1,116
and 1,195 medians, at 100 times the steps. A lower allowance for each step only moves the threshold, and refuses such
sites in every round. The site's earlier norms do not show a fault that it has had from its first round. The fault passes
only if the site's honest norm is below 1.5 medians, although it takes 30 times the steps.
