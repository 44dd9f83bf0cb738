# S-161: `INSERT … SELECT` typed a parameter by its condition first

**How it showed.** `INSERT INTO t SELECT v = $1 FROM s WHERE c = $1` of `'x'` stored true for the `VARCHAR` `'x '`, where PostgreSQL stores false. An independent tester of [S-90](s-90-trailing-spaces-in-rare-places.md) found it. The last change for S-90 had caused it.

**Cause.** The select list of every write was taken for the `SET` of an `UPDATE`, which PostgreSQL reads after `WHERE`.

**Fix.** Only that of a write that chooses rows to change is.

**Test.** The case.

**Cost.** None is known.

**Attack.** An independent tester read the change, and ran only its case.
