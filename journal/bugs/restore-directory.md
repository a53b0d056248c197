# `restore` failed in a container, and into a link

**Found by** two independent tests, by models: `KeyError: 'getpwuid(): uid not found'`, and `Not a directory` after the whole copy.

**Cause.** The audit log's actor needed a user name, and the draft was renamed onto the data directory.

**Fix.** The actor falls back to the user ID. The draft is built inside the data directory. Its records move last, since no cluster can start without them; with the restore point last, an interrupted restore could start from the initial version.

**Test.** `test_restore_needs_no_user_name_and_fills_a_linked_directory`.
