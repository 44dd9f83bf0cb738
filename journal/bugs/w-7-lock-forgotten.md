# W-7: LOCK TABLE is forgotten if one write follows it in a string

**Who found it.** The directed review of `d69194e`.

**How it showed.** Of 240 acknowledged `LOCK t; INSERT INTO t SELECT max(id) + 1 FROM t`, 103 added a row.

**Cause.** The `INSERT` counted as a lone statement, because the transaction had no steps yet. It started over after the conflict, and that forgot the lock.

**Fix.** A statement that follows a lock is not lone. A lock also has the premise that its name still means its table.

**Test.** `ddl_races::a_lock_holds_for_the_last_statement_of_a_string`.

**Cost.** Such a string now fails with `40001` when its lock is broken, as `docs/sql.md` has always said.
