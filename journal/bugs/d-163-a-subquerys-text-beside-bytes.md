# D-163: A subquery's text that is joined to bytes is stored as other bytes

**How it showed.** An independent tester of S-169 ran `SET b = b || (SELECT max(g) FROM f)`, which PostgreSQL refuses. The text `cd` added the one byte `0xcd`. `ca3d9625` does the same.

**Cause.** The check of S-169 counts only a text that names a column, which a subquery does not.

**Fix.** [That operator is refused](s-170-rare-joins-with-bytes.md).

**Test.** Its case.
