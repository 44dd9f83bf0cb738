# DS-1: A large table cannot be undropped, cloned, restored or bulk loaded

**How it showed.** Two independent tests, by models, found it, and one called it OP-1. With no fault and a store of 50 ms, `UNDROP` of 4,500 files failed with `40001` each time, until the table expired.

**Cause.** The fence sent all of a load's objects to the witnesses in one request. Each looked for 16 at a time, and had 25 seconds. Nothing carried over to the next try. A copy also counted the files that it only shares.

**Fix.** Objects are confirmed in batches, which double while the witnesses are quick and halve when they are slow. Only the failure of the smallest batch fails the load. Shared objects go to no witness, and the next checkpoint does not look for them either: no log could make them again. The query node still looks for each once, 64 at a time, so that a restore does not put a damaged table in the place of a sound one.

**Cost.** A copy still takes time in proportion to its files, for that one look. A confirmation of over 16 objects that fails is tried once more before it says so.

**Test.** `large_undos.a_table_of_many_files_is_undropped` and `a_table_of_many_files_is_bulk_loaded`. A table of 43,008 small files was also undropped once, with the emulator's usual latency.
