# Frozen and derived buffers were wrong outside the loops

**Found by** an independent test of the site, by a model.

**Symptom.** `blockfed submit` committed weights that were fitted to other batch-norm statistics: the site's loss was
0.000007 and the version's 243.7. A layer that must have the norm 1 had 23.0 in `Version.tensors`, and 10.0 in a fetched
file if its weight was square.

**Cause.** Only the loops compared the statistics. Only files had recomputed vectors, along an axis that was guessed
from their means.

**Fix.** `UpdateBuilder` compares each frozen variance with the stored base and its 16-bit roundings. Each `Version` has
recomputed buffers. `write_initial_model` records the axis. Without it, a matrix is transposed only if the vectors fit
that axis with a cosine of 0.9.

**Test.** `tests/cluster/test_buffers_in_files.py`.

**Notes.** A federation from an earlier release with an explicit `dim=1` on a square matrix still depends on that guess.
