# An orthogonalization or a repeated merge raised `StaleWeightsError`

**Found by** an independent test of the site, by a model.

**Symptom.** The job ended and dropped its round, if a peer did not orthogonalize the same matrix, or did not merge its adapter.

**Cause.** Both edits land near the site's values from before the load, and a jump was judged by its target alone.

**Fix.** Both are recognized by their relation to the values before the edit. If P is replaced by its own orthogonal factor Q, then P Q^T is symmetric
(SVD) or triangular (QR), and four whole rows show that. A checkpoint that passes equals that factor in those rows. All trained float32 matrices are read in a job's first
64 steps, and later only the recognized ones. A merge is recognized if the base gained exactly the values of a tensor that became zero.

**What failed.** Accepting any orthogonal result would admit a checkpoint of the same program. The first guess was that the exact test needs a copy of the whole
matrix. Accepting every inexact jump beside an adapter's reset would admit a checkpoint from between two merges.

**Measured.** Of 200 random programs with an orthogonalization, 42 got a false error before, and none after. Each then restored a stale checkpoint
in a random step: the check missed the same 49 before and after.

**Still open.** The merge of a factored adapter raises if it returns the base to within 5% of an earlier state, because the samples do not show the
factors' product. Requiring an exact copy beside a reset was tried: of 30 programs, false errors fell from 17 to 0, but a stale base that was restored
just before the merge was missed in 30 instead of 14. Approximate and 16-bit orthogonalizations, and other projections, still need `unchecked_tensors`.

**Cost.** CPU time of an SGD step over 150 small square layers, alternately on a loaded machine: 14.1, 12.7 and 14.8 ms against 3.9, 4.1 and 2.9 ms in
a job's first 64 steps, and 3.2, 4.5 and 3.6 ms against 3.3, 4.7 and 3.0 ms afterwards. It has not run on a GPU.

**Test.** `test_orthogonalization_*` and `test_merge_*` in `tests/torch_adapter/test_weight_copies.py`.
