# D-148: `format_type` dropped the modifier of a type that takes none

**How it showed.** An independent tester found that `format_type(26, 1)` was `oid`, where PostgreSQL gives `oid(1)`. No column has such a modifier.

**Cause and fix.** PostgreSQL prints a modifier that it cannot interpret as it is, except after a boolean, an integer or a float. Now Silt does so too. The lengths of `CHAR` and `VARCHAR` below 1, which no new column can have, are still printed in another way.

**Test.** The case of D-148.

**Cost.** None is known.

**Attack.** An independent tester tried the columns of tables and of a view, and eleven odd modifiers. Only `bpchar` with a modifier below 5, which no column has, is not as in PostgreSQL. It is as before.
