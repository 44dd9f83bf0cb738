# W-5, A-4: A write inside BEGIN misses an ALTER that was acknowledged before it

**Who found it.** The directed review of `d69194e`.

**How it showed.** After any earlier write in a block, an `INSERT` could put its value in a column that another node had just dropped or renamed.

**Cause.** A blind write used the catalog of an earlier statement, unless its node had already heard of a change. The commit then converted the row as if it had come first.

**Fix.** Every statement takes a snapshot. That also made three workarounds needless: the check of assumed names, running a statement again after an error that might be due to a
stale catalog, and the comparison of privileges with the latest that the node had heard of.

**Not chosen.** Refusing such a write at the commit if its schema has changed costs no round trip. But it cannot tell an `ALTER` before the statement from one after it, so it would fail
writes that have always been converted.

**Tests.** `ddl_races::a_write_sees_an_alter_that_was_acknowledged_before_it_began`, and `tests/races`.

**Cost.** One round trip to the log's leader for each `INSERT … VALUES`, `COPY` or typed write after a transaction's first.
Writes that arrive together [now share one](../pipelined-writes.md).
