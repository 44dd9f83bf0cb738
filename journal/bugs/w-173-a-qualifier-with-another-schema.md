# W-173: A qualifier may name another schema than its table's

**How it showed.** An independent tester of [L-175](l-175-a-wildcard-of-a-table-with-a-schema.md) ran `SELECT shop.t.k FROM t`, where `t` is in `public`. It reads `public.t`, and PostgreSQL gives `42P01`.
Since that fix, `shop.t.*` does the same.

**Cause.** A qualifier with a schema matches any table that `FROM` names without one, because the table of a view may have left the schema that the view's text gives it.

**What failed.** A check of each query refused valid writes, such as `MERGE INTO shop.t USING (SELECT * FROM t) s ON shop.t.k = s.k`, because the target has no schema in the queries of a write.

**Fix.** [The check](../../crates/syntax/src/checks/qualifiers.rs) now reads the client's whole statement, before a write becomes queries, and gives `42P01`. It costs each statement one more walk of its tree.

**Tests.** The cases, in `tests/bugs/dumps/dumps.py`.
