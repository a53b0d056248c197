# A restarted replica counted unsynced records as saved

**Found by** a model's reading of the journal. It was not shown on a real disk.

**Cause.** A process that is killed between a record's rename and the directory's sync leaves a name that a power loss removes. Its successor counted that record as saved.

**Fix.** `RecordStore` syncs its directories when it opens them.

**Test.** `test_records_of_a_killed_process_are_durable_before_they_count_as_saved`.
