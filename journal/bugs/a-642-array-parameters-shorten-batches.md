# A-642: A join with a large array parameter runs in tiny batches

**How it showed.** An independent test of the fix of [O-136](o-136-a-call-outgrows-the-overflow.md), by a model, ran `UPDATE … FROM unnest($1, $2)` on two million rows. With 30,000 items it took 4.0 s, where it had taken 0.41.

**Cause.** Every large constant shortened the batches of its whole query, even one that is computed for a single row.

**Fix.** The constants of a projection over at most one row do not count.

**Cost that stays.** In that test, a join that carries a short result of `string_agg` went from 0.04 to 0.24 s, for its batches of 64 rows.

**Test.** The case of A-642.
