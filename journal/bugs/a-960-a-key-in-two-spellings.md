# A-960: A key of `GROUP BY` that is spelled in two ways does not type its number

**Found by** an independent test of the fixes of A-900 to A-902, by a model. Those caused it.

**How it showed.** With an untyped `0.1`, `SELECT ratio >= $1, count(*) FROM t WHERE exact >= $1 GROUP BY t.ratio >= $1` counted three rows for two.

**Cause, by reading.** Places are joined by their text, so two spellings of one key count as two places, and each place then keeps its own type.

**Fix.** [One function](../one-type-for-a-parameter.md) types each parameter, for the whole statement. Before it, those fixes had been kept: of 492 queries, 68 differed from PostgreSQL before them and 47 after, of which 16 are A-960 or A-961.

**Tests.** Its case in `tests/bugs/protocol/respelled_keys.py`.
