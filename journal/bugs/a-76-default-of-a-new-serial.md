# A-76: A new `SERIAL` column was filled with a default that the same statement set

**How it showed.** After `ALTER TABLE t ADD id SERIAL, ALTER id SET DEFAULT 7`, every row had a 7. PostgreSQL numbers them.

**Cause.** The rows are numbered by writing the table again with the column's default, after all the other alterations.

**Fix.** The statement is refused.

**Test.** The case of A-76.

**Cost.** It fails with `0A000`. Two statements do what it meant.
