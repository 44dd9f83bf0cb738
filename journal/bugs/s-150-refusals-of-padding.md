# S-150, S-151: Refusals of padding stopped stored views and ordinary loads

Both are regressions of [K-55's fix](d-37-char-has-one-set-of-rules.md), which an independent review found before it was released.

**How it showed.** Both gave `0A000`.
- S-150: a view with `max((r).f2)` of a row that holds a `BPCHAR` could not be read, though its answer had been right.
- S-151: after `CREATE TABLE t AS SELECT coalesce(c, '?') AS c …` of a `CHAR(3)`, or a `UNION` with a literal, `c` could not become the key. If it was one already, no new value shorter than three could be loaded.

**Cause.** The check of rows fails where a row is made, and knows a row only by its number of fields. So it also fails for a row that is dropped later, and in `SELECT (s, n) FROM t ORDER BY (c, n)`,
where another row is shown. A computed column is a `BPCHAR` though nobody has declared one, and a padded key of that type was refused.

**Fix.** A query that reads a view is not checked. The refusal of a padded key is undone, since its spaces have no effect on which row it names.

**Undone.** That left K-55 open for keys and for views, so both are [refused again](d-37-char-has-one-set-of-rules.md), and a key at the time that it is declared.

**Test.** The cases of these ids, which give the value a length, and `padding.slt`.
