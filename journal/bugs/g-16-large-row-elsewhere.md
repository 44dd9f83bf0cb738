# G-16: A large row of another database stops the source

**Found by** an independent test of sources under faults, by a model.

**How it showed.** An update of a 70 MB blob failed it with "a row of over 128 MiB".

**Cause.** The event was refused before its table was known.

**Fix.** Only the beginning of such an event is kept. Another table's is passed over, and a mirrored table is copied again.

**Test.** `a_large_row_of_another_database_is_passed_over`.

**Cost.** None.
