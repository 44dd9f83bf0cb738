# W-110: Four rare forms of statement fail (open)

A comparison with PostgreSQL showed them. Each changes nothing, and none has been attempted.

| statement | error | write instead |
|---|---|---|
| `EXECUTE p (1.6)` for an integer parameter | `22P02`, since arguments are passed as text | `1.6::int` |
| `UPDATE t SET a[1] = 2` | `42601` | an assignment of the whole array |
| `ON CONFLICT (k) WHERE …` | `42601` | no condition, since Silt has no partial index |
| `DROP CONSTRAINT t_pkey, DROP id` | `0A000`, since the key is dropped last | two statements |

**Tests.** The cases of W-110.
