# A-502: A transaction misses its own write when its table's name moves on

**How it showed.** An independent test of transactions and DDL, by a model, gave the name to a view, or left it to the next schema of the path. The writer's next query did not see its row.

**Cause.** The names were compared only when a statement found a table under the very same one.

**Fix.** They are compared whenever the catalog has changed, by the fix of [A-501](a-501-a-write-across-a-rename.md).

**Test.** Its cases in `tests/bugs/writes/late_writers.py`.

**Cost.** That of A-501.
