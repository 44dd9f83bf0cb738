# KN-5: Two stray marks make an old copy of the store pass for it

**How it showed.** An audit, by a model, found it by reading. An independent test, by a model, then moved the endpoint to an old copy twice, each time just as a mark was put. Rows were folded into that copy, which lacked another table's file.

**Cause.** Two records whose names follow each other were taken to show that a store had kept up. But the leader puts a stray record again in the original, so the next one may stray to the first one's side.

**Fix.** Each record has a random number, and names that of the head which its author saw. If the last two do not match, the store must be whole, as one with no line must. The leader and the witnesses both look. [OP-20](op-20-a-mark-in-both-stores.md) is what is left.

**Cost.** One more read for each look at the line, beside that of its head, and two more fields under data version 18.

**Test.** `stray_marks.two_stray_marks_in_a_row_do_not_make_an_old_copy_pass`.
