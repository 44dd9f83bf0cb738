# D-135: A replaced column was dropped before its default

**How it showed.** In an independent review of [W-121](w-120-four-small-faults-of-writes.md), before any release. `ALTER TABLE t ALTER c DROP DEFAULT, DROP c, ADD c INT` failed with `42703`, and so did the same with
`DROP NOT NULL`. PostgreSQL and the last release carry both out.

**Cause.** That fix moved the `DROP` of a replaced column to the front, and so ahead of what was written before it about the old column.

**Fix.** `DROP DEFAULT` and `DROP NOT NULL` of such a column move with it, in their written order, as in PostgreSQL.

**Test.** `rewrites.a_replaced_column_may_first_lose_its_default_or_its_constraint`.

**Cost.** Written after the `DROP`, those two now fail with `42703`, as in PostgreSQL.
