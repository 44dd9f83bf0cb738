# W-135, W-136: Statements that PostgreSQL refuses wrote surprising rows

An independent review compared these with PostgreSQL.

| id | how it showed | fix |
|---|---|---|
| W-135 | `count(*)` or `row_number() OVER ()` in `INSERT … VALUES` wrote 1 in every row. As a default it wrote 16 or 15, since it saw the batch in which defaults are computed. | They fail with `42803` and `42P20`, there and in `RETURNING`. |
| W-136 | `EXECUTE p (1), (2)` ran only the first, and `EXECUTE p (1) LIMIT 0` met an internal error. The arguments were pasted after `VALUES`. | Nothing may follow them. |

**Tests.** The cases of those ids.

**Cost.** Those refusals, and that of a new default that returns a set. A stored default is computed as before.

`ON CONFLICT DO UPDATE` with no target stays allowed. Only the primary key is enforced, so it can mean nothing else.
