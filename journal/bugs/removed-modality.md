# The removal of a modality lifted the example threshold

**Found by** a review of the threshold, by a model. An update of 10 examples, without `trained_counts` and without the text
encoder, was published after the operator had removed the text modality from its site in the same round.

**Cause.** For such an update, the threshold assumes that any of the site's modalities may have run. It read those at the
commit, not those at the time of the training.

**Fix.** The site's record keeps the latest version at each removal, and the modality applies to every update whose base is
not newer. A site learns of the change with the next version. A copy of the modalities in each accepted update would have
missed an update that is trained before the removal and accepted after it, and would enlarge every ledger. The field needs
feature level 3, so the fault remains during an upgrade.

A later independent test, by a model, added a frozen block. The client then omits that block and infers `trained_counts` from its current modalities, which
the threshold took for the program's own. Counts that name an omitted block now get the removed modalities too, unless they have a value for them. That also covers
sites of 0.3.0, which a new field in the profile would not.

**Test.** `tests/privacy/test_example_threshold.py`: `test_removal_of_a_modality_keeps_the_threshold_for_updates_from_earlier_bases`.
