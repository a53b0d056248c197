# conda-forge's Python could not fetch a frozen base

**Found by** an independent check of the code's assumptions, by a model.

**Symptom.** `AttributeError` for `os.memfd_create`.

**Cause.** The code tested the platform, but the function exists only in a Python that was built against glibc 2.27 or
later.

**Fix.** It tests for the function, and otherwise uses the existing anonymous file.

**Cost.** Such a Python keeps the frozen base in the temporary directory.

**Test.** `test_frozen_base_needs_no_memfd`.
