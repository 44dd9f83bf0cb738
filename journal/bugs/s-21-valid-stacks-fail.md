# S-21, K-16: Valid queries of the new generator fail

**Who found it.** The directed review of `d69194e` found K-16.

**How it showed.** Each of these gave an error:

| query | cause | fix |
|---|---|---|
| `PARTITION BY abs(a - 2)` | DataFusion cannot tell that rows are sorted by it. The fix of [Q-11](q-11-valid-queries-fail.md) guessed which keys are hard. | Every key that is not a column is computed below its window. |
| `SELECT a + 1 AS a, unnest(b)` | The item and the column that it reads are in one row below the `Unnest`. | The item gets a suffix until the select list is done. |
| `array_agg(a ORDER BY a::bigint, a)` above a union | The cast changes nothing, so the key is repeated. | Such a cast is ignored when keys are compared. |
| `7 IN (SELECT 2 … ORDER BY 1 LIMIT 2) OR b` | A mark join selects a column once under each of its two names, if it belongs to no table. | The subquery gets an alias. |

**The test.** `orderings.slt` and `lookalikes.slt`, and `tests/differential/shapes.py`, which found the first three.

**The cost.** Two windows, one above the other, that are sorted by the same computed key now sort twice.
