# H-13: A materialized view with a join is not restored from a dump

**How it showed.** An independent test of backups, by a model, restored Silt's own dump. The view was refused, and so were those on it.

**Cause.** Such a view had to join by primary keys, and a dump adds those after its views.

**Fix.** A table with no primary key may be joined by any columns. Readers compute the join, so no answer depends on the key. It only says which table gets the rollup, and that is chosen again when a key is added.

**Test.** Its case, in `tests/bugs/history/backups_cases.py`.

**Cost.** While no table has a key, the rollup may be of the smaller one.
