# Q-91: Two items of one column were one key of a rollup

**How it showed.** In an independent review of [Q-71](q-71-merged-column-of-the-wider-side.md), `SELECT a, t.a … GROUP BY ROLLUP (1, 2)` gave `(1, 1)` for the middle set, where PostgreSQL gives `(1, NULL)`. So did a
column that `USING` merges, beside the one that it stands for.

**Cause.** An item that repeats a key is made a key of its own, but that was seen only if both were spelled alike.

**Fix.** Their names are compared, and either may leave out its table.

**Test.** The case of Q-91.

**Cost.** None.
