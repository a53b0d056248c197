# Versions reveal rare words at the default thresholds (open)

Found by the project's own recovery benchmark, and listed by an independent review of the documents, by a model.

**Symptom.** At its threshold, one version of a text encoder gave up to 10 of 36 planted words, and 26 versions gave 12. With templated
reports, one version gives 6 of 6. Sites that overstate their counts release a step of a few reports.

**Why no threshold fixes it.** A linear layer's step is a sum of outer products with its inputs, so its row space is the span of the
distinct inputs. If there are fewer of them than the layer has inputs, membership in that span is an exact test, however often each
repeats. The servers cannot count distinct tokens, or check a count, without the records. Every further exact mean over the same records adds equations, and
the mean is the product.

**Attempts.** [lookup-tables.md](../lookup-tables.md) has the options. Noise on the mean only delayed the recovery, and gives up the exact mean.
A bound needs noise that is calibrated to one patient and a budget, which is [DP-SGD](../differential-privacy.md). It cannot be the default: each hospital has to choose its epsilon and
supply per-patient losses.

**Tests.** `tests/known_issues/test_disclosures.py` shows the templated reports and the overstated counts. It also shows the accumulation, with a layer of 512 weights and a loss that is
linear in the output: at 16,384 counted examples, least squares over five versions gives 6 of 6 words, and over the first one at most 1. `benchmarks/token_recovery.py` has a pretrained encoder.
