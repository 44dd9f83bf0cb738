# W-1, L-1: Two copies of a migration empty a table

**Who found it.** The directed review of `d69194e`.

**How it showed.** Two sessions ran `BEGIN; CREATE TABLE IF NOT EXISTS t (…); ALTER TABLE t ADD PRIMARY KEY (id)`. One committed and inserted rows. The
other's `COMMIT` succeeded too, and left `t` empty. With `SET NOT NULL`, a column with nulls became `NOT NULL`.

**Cause.** The log ran a transaction's DDL again by name. There the `CREATE` did nothing, and the `ALTER`, which had been planned for an empty table of the
transaction's own, found the other's.

**Fix.** DDL carries its premises (`crates/log/src/ddl/premise.rs`), which the log checks at their place in the transaction. If one fails, the commit
fails with `40001`, or a lone statement starts over. Statements about roles, schemas and names can now be lone too. Old entries have no premises, and so are
decided as before. A statement that `IF [NOT] EXISTS` skipped has premises as well, or two that each drop what the other creates would both commit.

**Tests.** `ddl_races::conditional_ddl_means_at_the_commit_what_it_meant_in_the_transaction`, `ddl_races::lone_ddl_never_fails_because_of_other_ddl`, and
the random races of `tests/races`.

**Cost.** The second of two transactions that create or alter one table now fails with `40001`, even where the two would have done each other no harm, as when each adds a column.
The log has a new operation and a new outcome (data version 12), and entries with DDL are larger. Checking premises counts towards what one commit may cost.
