# X-26: A type's name with many `[]` ends the node

**How it showed.** An independent review cast `int` with 100,000 pairs of brackets to `regtype`, and the node passed its memory.

**Cause.** The name was looked up by recursion, with a new copy of the text for each pair.

**Fix.** The brackets are taken off at once. As in PostgreSQL, `int[][]` is now `int[]`.

**Test.** `fatal_statements::the_name_of_a_type_may_have_any_number_of_dimensions`.

**Cost.** None.
