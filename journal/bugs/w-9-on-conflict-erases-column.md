# W-9: ON CONFLICT DO UPDATE erases a column that it does not name

**Who found it.** The directed review of `d69194e`.

**How it showed.** An open transaction had set every column with `SET v = EXCLUDED.v`. Another added `x` and set it. After the first committed, `x` was null.

**Cause.** Such a statement becomes a plain upsert, which was converted with the new column's backfill.

**Fix.** The write remembers that it names its columns. If its table gains one, it becomes a partial update, and gets its hints before it is proposed again.

**Test.** `ddl_races::on_conflict_keeps_a_column_that_is_added_meanwhile`.

**Cost.** One read of its keys, only in that race.
