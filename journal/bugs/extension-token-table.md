# `model extend` published a new token table

Found by an independent test of recovery and model changes, by a model.

**Symptom.** `write_initial_model` wrote the initial file, and the extension's file was a plain `state_dict()` with a
token table of 1,000 rows. An update from 5 examples changed two rows of it, and the next version showed them.

**Cause.** `build_extension` merged the running schema's metadata under the file's. The initial list of lookup tables
then replaced the detection by name for the new tensors too.

**Fix.** The running schema describes the existing tensors, and the file alone the new ones. Their two lists are merged
and stored.

**Rejected.** Passing only the file's own metadata, as first suggested. A file that omits existing blocks then loses
their aliases, a new output layer over an existing table with an unconventional name is missed, and an export repeats a
list without the new table, so that a federation created from it publishes the table again. This is from reading the code.

**Tests.** `tests/model/test_extension.py`: `test_new_table_is_detected_by_name_although_the_initial_file_lists_tables`.
`test_new_output_layer_of_an_existing_table_is_a_constant` guards against the rejected fix.
