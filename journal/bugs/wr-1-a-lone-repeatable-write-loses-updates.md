# WR-1: A lone `REPEATABLE READ` write lost updates

**How it showed.** An independent test, by a model, had four clients add 1 by `UPDATE t SET n = s.n + 1 FROM t s …`. Of 200 acknowledged additions, about 50 were left. An upsert from a query of its own table did the same.

**Cause.** Any lone statement was repaired key by key, whatever its isolation level. The new row then met the old subquery, or the old proposed rows.

**Fix.** The workspace chooses the repair for every statement, and under `REPEATABLE READ` a lone one starts over on a new snapshot.

**Cost.** Such a statement that keeps losing makes other writers wait for all of its length, and not only for a recheck.

**Test.** `a_lone_repeatable_write_loses_no_update` in `tests/bugs/writes/raced_rows.py`, and the random races of `random_races.py`.
