# S-86: A parameter beside `JSONB` is a text, and one in `date_part` fails

**How it showed.** An independent review of [D-75](d-75-parameters-are-described-as-text.md) prepared statements as asyncpg and pgx do.
- The parameter of `doc || $1`, `doc = $1` and `coalesce($1, doc)` was described as text, so a driver would not encode a document for it.
- `date_part($1, at)` failed with "cached plan must not change result type".
- The column of `SELECT $1 UNION SELECT id …` had come to be called `int4`.

**Cause.** DataFusion holds `JSONB` as text, and its guess was final. `date_part` was described as a float, but gave an integer once its field was a literal. The cast of a typed parameter named its column.

**Fix.** JSON beside a parameter overrules that guess. The field of `date_part` is cast to text, so the result is always a float. An item that is only a parameter is named before it is cast.

**Test.** The cases of S-86.

**Cost.** To describe a statement that has an untyped parameter beside a text, it is planned once more. A parameter that is a whole column of a `UNION` of `JSONB` is still described as text, as is one beside a `CHAR(n)`.
