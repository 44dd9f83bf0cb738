# K-175: Some arguments of `EXECUTE` keep their own types (open)

**How it showed.** It is what the fix of [K-171](k-170-a-zero-and-an-undeclared-parameter.md) left. The answer is that of the statement with its arguments written in, where PostgreSQL first converts them.
Declaring the types in `PREPARE` avoids it.

| The undeclared parameter | Example |
|---|---|
| is a text in PostgreSQL | `SELECT $1` of `true`, or `doc -> $1` of `2` |
| is given a fraction in a write | `UPDATE t SET n = n * $1` or `DELETE FROM t WHERE n = $1`, of `2.5` |
| may be an item of an `IN` or `ANY` list, or is a side of a `UNION` | `n IN ($1, 2)` of `7.2` |
| has places of different types, or is in a repeated key of a grouping | `n * $1 + price * $1` of `2.5` |
| is given an integer or a float for a place of another numeric type, or is a float in PostgreSQL | `r / $1` of `2`, where `r` is a `REAL`, or `round($1)` of `2.5` |

**Cause.** The types that Silt describes are not sure enough to convert a value by. They are found before Silt's own rules of typing have run.

**What was tried.** Every argument was assigned to its described type. Of 875 statements, that made 14 differ from PostgreSQL that had agreed, so it was withdrawn:

- `sum(bigint)`, `extract` and `date_part` are described as integers, so `sum(b) * $1` rounded `2.5`. So did `n IN ($1, 2.5)`, and a third side of a `UNION`.
- A parameter is also described as text when nothing is known of it. So `INSERT … VALUES (($1))` refused `2.5` for an integer.

The fix of K-171 therefore confirms an integer place with a quoted fraction. Describing a write plans only the parts that still have a parameter, so that seldom confirms one there.
A whole fix must infer the types from the plan after it has been typed, and in PostgreSQL's order. That also changes what the protocol's `Describe` says.

**Tests.** The case of `calls.py` that names it is expected to fail.
