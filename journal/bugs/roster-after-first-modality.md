# The list of sites was no roster after the first modality

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `model extend` added a federation's first modality. `site invite --roster` then refused the output of `site list --csv`.

**Cause.** An empty cell of modalities counted as a mistake, also for a site that has none.

**Fix.** The cell may be empty for an existing site without a modality. Allowing it for every existing site was wrong, because `cluster run` applies the rows.

**Cost.** None.

**Test.** `tests/operations/test_roster_after_extension.py`.
