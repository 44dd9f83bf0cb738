# W-110: Some rare forms of statement fail (open)

A comparison with PostgreSQL showed them. Each changes nothing, and neither has been attempted.

| statement | error | write instead |
|---|---|---|
| `UPDATE t SET a[1] = 2` | `42601` | an assignment of the whole array |
| `DROP CONSTRAINT t_pkey, DROP id` | `0A000`, since the key is dropped last | two statements |

**Fixed.** `EXECUTE p (1.6)` rounds its argument for an integer parameter. The condition of `ON CONFLICT (k) WHERE …` is skipped, since a primary key satisfies any. Only [its form is checked](s-123-a-misplaced-condition-was-skipped.md).

**Tests.** The cases of W-110.
