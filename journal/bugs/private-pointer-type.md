# A changed pyOpenSSL attribute crashed the self-test

**Found by** a review of the documents, by a model, and reproduced with a connection whose `_from_ssl` had another pointer type: a segmentation fault.
No released pyOpenSSL is known to do that.

**Cause.** The pointers reach native code as integers, without cffi's check of their types.

**Fix.** Each type is checked first, so the fallback applies. An upper limit on the version would hold back security fixes. A pointer of the right type with
another meaning is still found only by the self-test's round trip.

**Test.** `test_requests_succeed_with_one_warning[change_pointer_type]`.
