# W-171: A prepared quotient got `0A000` when its parameter was null

**How it showed.** An independent tester of [W-145](w-145-a-prepared-statement-changes-its-result.md) described a portal of `SELECT sum(cents) / $1`, and then bound a null. The parameter had no declared type.

**Cause.** A quotient of `sum(bigint)` was a `NUMERIC` beside an integer, but a `BIGINT` beside a null. A result must now match its last description.

**Fix.** It is a `NUMERIC` beside both, as in PostgreSQL.

**Test.** A case in `tests/bugs/protocol/portals.py`.

**Cost.** A stored view's column that divides such a sum by a plain `NULL` becomes a `NUMERIC`.

**Attack.** An independent tester compared about 120 quotients of nulls with PostgreSQL, and bound nulls with pgx and node-postgres. No value was wrong.
