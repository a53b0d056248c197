# One request for an evaluation hid all later ones

**Found by** an independent test of the client, by a model.

**Symptom.** `fetch --requested` offered the same version each time, if the site had already reported it with another
count.

**Cause.** `report` raised at the refusal, before it recorded the answer.

**Fix.** It records the answer after a refusal, as the loops do, and then fails.

**Cost.** None.

**Test.** `test_refused_report_answers_its_request`.
