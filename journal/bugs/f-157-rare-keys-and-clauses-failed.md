# F-157 to F-161: Five rare forms failed

Independent reviews had seen these valid forms fail. None gave a wrong answer.

| Id | Form | Cause | Fix |
|---|---|---|---|
| F-157 | A correlated subquery as a key of several grouping sets (`42701`) | It was unnested once for each set, and so became several keys of one name. | It is unnested once. |
| F-158 | `SELECT c.* … GROUP BY 1`, where that is the primary key (`42803`) | A position could not count the columns of a wildcard. | It can, for tables that have keys. |
| F-159 | A key called `alias1` beside `count(DISTINCT …)` (`0A000`) | DataFusion's rule for a single `DISTINCT` gives that name to a column of its own. | The rule is skipped if a key has such a name. |
| F-160 | `timestamptz IN (SELECT timestamp …)` in a select list, outside UTC (`0A000`) | The cast went into the correlated condition, which DataFusion then could not unnest. | The subquery's column is cast first, as a date already was. |
| F-161 | `ALTER TABLE … ALTER id RESTART, ADD …` (`42601`) | Only a `RESTART` at the end of the statement was respelled for the parser. | Each is respelled, up to its comma. |

**Tests.** The case of each id.

**Cost.** None.

**Attack.** An independent tester tried subqueries as keys of cubes, positions among wildcards and joins, 13 `DISTINCT` aggregates of 12 types under a key called `alias`,
720 comparisons of instants with local times in three zones, and `RESTART` among other alterations. Only [F-166](f-166-a-restart-ran-too-early.md) showed. Under such a key, `array_agg(DISTINCT …)` may keep another of two equal values than before.
