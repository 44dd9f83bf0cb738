# O-61: A window, an aggregate or `DISTINCT ON` that is ordered by a row with `NULLS FIRST` misplaces null fields

**How it showed.** `rank() OVER (ORDER BY (x, y) NULLS FIRST)` put the rows whose `x` is null first. In PostgreSQL the words place only null rows, and a null field is always the greatest.
An independent review found it with random sorts.

**Cause.** Arrow puts null fields where it puts null rows. A query's own `ORDER BY` was refused for that, but no other was.

**Fix.** All of them are refused with `0A000`.

**Test.** `rows.slt`.

**Cost.** The refusal, even where no field is null. List the fields as keys of their own.
