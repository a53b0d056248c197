# An independent test of steering and the frozen base

The tester wrote none of hyperparameters, the finish, requested evaluations, the frozen base or ternary, and took the expected behavior from the manual.

`tests/control/study_model.py` runs a study on a local cluster beside a model of it. After each commit it compares the fetched and the exported version: values, the frozen base's bits,
hyperparameters, round counts, `is_final` and the requested results. `alternatives/random_study.py` draws 50 steps for each seed, among them a leader's restart, a void, persisted
and stale updates, holds, extensions, rollbacks and restores, in seven pairs of encodings. The sites are sequential `Client`s, so this is no test under load.

Seeds 0-12 passed, seed 5 only once the model followed the first find.

| Find | Result |
|---|---|
| Seed 5: the versions that a restore commits lack a hyperparameter change that was still pending, although it "arrives with the next version". It repeats with and without a finish. | The change is not lost: the next other version has it. The manual now says so. |
| After a rollback to version 1, `fetch --with-private` of the new version pairs its shared blocks with the later private ones. | As documented. Name the restored version itself to get its private blocks. |

These also passed, once each: a plateau after a rollback that discarded the best version; a request answered by a job that starts after the finish, with a held and a private block;
and a 0.3.1 `Client` with nested hyperparameters, an open request, ternary transfers and a quarantine. So did both PyTorch loops with a frozen base that differed at the start,
through a void, a request, an extension, a rollback and the finish. Not tried: the trial command, tracking and the dashboard.
