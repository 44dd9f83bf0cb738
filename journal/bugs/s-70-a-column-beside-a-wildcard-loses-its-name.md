# S-70: A column beside a wildcard loses its name

**How it showed.** `SELECT y FROM (SELECT t.*, u.y FROM t JOIN u ON …) s` failed with `42703`, and so did the same in a `WITH`. `SELECT t.*, y::text … ORDER BY y` sorted by the number, and not by the text.

**Cause.** Result columns are named before any table is looked up. So a column beside a wildcard got a hidden suffix, in case the wildcard had it too, and nothing could find it by its name.

**Fix.** A later pass lists the wildcards' columns, and drops each suffix that is not needed.

**Test.** The case of S-70.

**Cost.** None known.
