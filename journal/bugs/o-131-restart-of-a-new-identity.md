# O-131: A new identity column was numbered from a `RESTART` in the same statement

**How it showed.** After `ALTER TABLE t ADD id INT GENERATED ALWAYS AS IDENTITY, ALTER id RESTART WITH 50`, the rows were numbered from 50. PostgreSQL numbers them from 1.

**Cause.** As in [A-76](a-76-default-of-a-new-serial.md), the rows are numbered after all the other alterations.

**Fix.** The statement is refused.

**Test.** The case.

**Cost.** It fails with `0A000`. Write `START WITH`, or two statements.
