# K-75, K-77: A `BPCHAR` column lost its trailing spaces

Both are regressions of [D-37's fix](d-37-char-has-one-set-of-rules.md), which an independent review found before it was released.

**How it showed.** `'a  '` came back from a `BPCHAR` column as `'a'`, also when a dump of PostgreSQL's was restored. Such a column had been a `TEXT`, and had kept the spaces (K-75).
`ALTER v TYPE CHAR(5), ALTER v SET DEFAULT 'abcde'` failed, because the default was held to the old type (K-77).

**Cause.** The column was stored as a `CHAR(n)` is, but has no length from which to pad its values again. A column gets its new type only when its table is rewritten, after the statement's other changes.

**Fix.** A `BPCHAR` is stored as it is given, and a `CHAR(n)` that is assigned to it is padded. The planner already compared it without its spaces. In a primary key it is still trimmed, as the row is
ended, since equal values must be one key. That is part of K-55. A default is checked against the type that the statement gives its column.

**Test.** `padding.slt`.

**Cost.** Changing a column to or from `BPCHAR` rewrites its table.
