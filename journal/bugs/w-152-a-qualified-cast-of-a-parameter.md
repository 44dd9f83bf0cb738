# W-152: `$1::pg_catalog.int4` was described as a text

**How it showed.** An independent tester of clients gave asyncpg's `copy_from_query` an integer, which it then refused to send.

**Cause.** The type of the cast was looked up before its schema was taken off.

**Fix.** It is taken off first. Arrays are [still refused](l-183-more-forms-of-dumps-and-drivers.md) in asyncpg's spelling.

**Test.** A case in `tests/bugs/sql/generated_sql.py`.

**Cost.** None.

**Attack.** An independent tester cast a parameter to 20 qualified types, with and without a declared type and `Describe`, and found nothing.
