# `submit` refused a `save_pretrained` directory without a remedy

**Found by** an independent test with Transformers, by a model.

**Symptom.** `schema_mismatch` listed names that the user's module does not have.

**Cause.** Transformers 5 saves a model under its published names, and splits its experts.

**Fix.** The refusal names `save_original_format=False`. Reversing the mapping would need Transformers and the model's
class at the site.

**Cost.** None.

**Test.** `test_unknown_tensor_name_is_refused_with_a_remedy`.
