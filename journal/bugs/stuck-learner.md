# A stuck etcd learner blocked every other rejoin

**Found by** an independent test of the operator's tools, by a model. With one of five replicas behind a closed peer port, a second one with an empty disk waited for over 60 s.

**Cause.** etcd allows one learner, and it was removed only if its supervisor did not answer.

**Fix.** A learner is also removed after it has blocked an admission for 20 s. That time doubles with each further learner, so two slow ones cannot remove each other for ever.

**Test.** `tests/metadata/test_stuck_learner.py`.
