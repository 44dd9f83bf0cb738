# W-173: A qualifier may name another schema than its table's

**How it showed.** An independent tester of [L-175](l-175-a-wildcard-of-a-table-with-a-schema.md) ran `SELECT shop.t.k FROM t`, where `t` is in `public`. It reads `public.t`, and PostgreSQL gives `42P01`.
Since that fix, `shop.t.*` does the same.

**Cause.** A qualifier with a schema matches any table that `FROM` names without one, because the table of a view may have left the schema that the view's text gives it.

**Why it is open.** Only a query that PostgreSQL refuses meets it. A check that spared stored views, temporary tables and catalogs was built, and undone: an independent tester found that it refused valid writes, such as `MERGE INTO shop.t USING (SELECT * FROM t) s ON shop.t.k = s.k`. L-175 stays fixed, since its queries are valid.

**Test.** A case in `tests/bugs/dumps.py`, which is expected to fail.
