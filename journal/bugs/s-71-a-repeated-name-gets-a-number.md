# S-71: A name that a subquery repeats gets a number

**How it showed.** In `SELECT * FROM (SELECT * FROM a JOIN b ON …) s`, the second column called `id` comes back as `id:1`. The values are right.

**Cause.** DataFusion numbers the repeated names of a subquery. Silt gives its own hidden suffix only to items that are written out.

**Fix.** That of [K-93](k-93-a-subquery-has-a-name-twice.md) gives the results their names back. A stored view keeps `id:1`.

**Test.** `peers.a_name_that_a_subquery_repeats_is_kept`.
