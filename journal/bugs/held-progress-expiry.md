# Buffers, an extension or another dtype invalidated held progress

**Found by** independent tests of the site and the loops, by a model. 5 of 20 steps counted beside a site that sent only buffers, and 5 of 15 after `model extend`.
A float32 job sent up to 4.8e-4 of an earlier job's bfloat16 rounding.

**Cause.** A block's revision also grows with its buffers; ages were differences of version numbers; saved values were used as they had been rounded.

**Fix.** A kept block records a digest of its parameters' chunk digests, under a metadata key that 0.3.0 ignores; older files use the revision. Ages omit extensions,
as the coordinator's do. A job of another dtype resumes `version + (saved - rounded version)`.

**Tests.** `test_progress_outlasts_another_sites_buffers`, `test_extension_does_not_age_held_progress`, `test_rounding_of_a_16_bit_job_is_not_resumed` and
`test_file_of_release_0_3_0_is_resumed`.
