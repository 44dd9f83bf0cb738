# OP-2: A restore in place deletes sound history, because another table lacks a file

**How it showed.** An independent test, by a model, let a scratch table lose a file. After `silt restore --in-place`, a named snapshot and a sound dropped table were gone, and their files were soon deleted.

**Cause.** The restore kept a manifest only if every object of it was there. It took an absent object to mean that the old cluster had been deleting that history.

**Fix.** Each mark of the line now [says which history is kept](../what-a-mark-spares.md). The restore keeps exactly that, whatever it lacks. With an older mark it keeps each manifest that is there.
The collector also reads an absent manifest again each time, where it used to spare all older objects until that one expired.

**Cost.** Eight bytes in each mark for each kept manifest, under data version 18.

**Test.** `damaged_history.a_restore_in_place_keeps_the_past_beside_a_table_that_lacks_a_file`.
