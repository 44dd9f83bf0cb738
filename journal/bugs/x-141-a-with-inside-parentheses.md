# X-141: A sort key after parentheses did not see the `WITH` inside them

**How it showed.** An independent tester found it while attacking [X-131](x-130-names-that-a-views-text-hid.md). In `(WITH t AS (…) SELECT …) ORDER BY (SELECT a FROM t)`, the key read the table `t`. PostgreSQL reads the `WITH` query.

**Cause.** The names of `WITH` queries are resolved before the parentheses are dropped.

**Fix.** In a client's statement, the `WITH` is moved outside parentheses that `ORDER BY` or `LIMIT` follows. A stored view keeps its meaning.

**Test.** The case.

**Cost.** A statement that has `(WITH` in it is walked once more.

**Attack.** An independent tester compared some 45 statements with PostgreSQL and `ca3d9625`: recursive and correlated ones, set operations, writes and views. Nothing that had worked failed, and no answer differed from one of PostgreSQL's. It found the older [X-143](x-143-two-forms-with-parentheses.md).
