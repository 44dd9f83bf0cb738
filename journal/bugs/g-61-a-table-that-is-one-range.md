# G-61: A table of MySQL whose key is no integer is copied from its start after any fault

**Found by** the model that fixed C-26. **It is open.**

**How it shows.** A copy of 2,500 rows with a `VARCHAR` key stops at the last, and is resumed. It reads them all again. No answer is wrong.

**Cause.** [A copy goes on](../resuming-a-copy.md) from the ranges that it has read, and only a key that begins with an integer is divided into ranges.

**Why it is open.** No fix was tried. One would read in the key's order, and note the last key. That must be spelled for the server again, for each type and collation, and a wrong order would lose rows.

**Test.** `a_copy_from_mysql_goes_on_within_a_table_whose_key_is_text` is expected to fail.
