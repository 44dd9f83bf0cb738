# A-785: An `OFFSET` after parentheses came after the `LIMIT` inside them

**How it showed.** An independent test of recent fixes, by a model, found that `(SELECT … LIMIT 5) OFFSET 2` gave three rows. PostgreSQL gives five. Of 162 ways to spread `ORDER BY`, `OFFSET` and `LIMIT` or `FETCH` over two pairs of parentheses, 52 differed. No page called that intended.

**Cause.** [Q-20](q-20-order-outside-parentheses.md) dropped the parentheses only before `ORDER BY`, and took `LIMIT` and `OFFSET` for one clause, which could not be on both sides.

**Fix.** They are two clauses, and the parentheses are dropped before `OFFSET` too. A clause that is on both sides, which PostgreSQL refuses, still makes a subquery.

**Test.** Its cases in `tests/bugs/sql/enclosed_queries.py`.

**Cost.** An older view of this form now has PostgreSQL's meaning, as with Q-20, and the changelog says so. To keep the old one, its text would have had to be rewritten for dumps, as in [X-142](x-142-an-old-wildcard-in-a-dump.md).
