# `round close` returned an extension's version

**Found by** a reading of the source, by a model. The command returned before the round's updates were committed.

**Cause.** An extension takes the open round's number, and the request named that number.

**Fix.** The request follows its round past extensions.

**Test.** `tests/control/test_model_changes.py`: `test_close_of_a_round_whose_number_*`.
