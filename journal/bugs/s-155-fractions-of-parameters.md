# S-155: A parameter beside `sum(bigint)` or `extract` was described as an integer

**How it showed.** With asyncpg, `sum(cents) * $1` of `0.1` gave 0, and `HAVING sum(cents) >= $1` of `7.5` kept a group whose sum was 7. That driver cuts a number to the type
that `Describe` gives. A fraction that was sent as text got `22P02` or `0A000`. The same happened in `n IN ($1, 2.5)`, and in `WHERE price > $1 HAVING count(*) < $1`.

**Cause.** DataFusion gives a parameter the type of the value beside it, and those values are integers only in Silt. Of several places, the one nearest to the top of the plan counted.

**Fix.** The query is planned once more, with each such parameter in the place that PostgreSQL reads first. `parameter_numbers.rs`
asks the trace of quotients what type the values beside it have in PostgreSQL. If the query cannot be described with that type, the first guess stands.

**Tests.** The cases of S-155. About 5,200 generated statements were also described and run, here and in PostgreSQL.

**Cost.** `Describe` plans a query up to two more times if a number has no declared type. A driver with strict types must now send a decimal or a float there, as it must to PostgreSQL.
Beside `date_part('year', …)` the parameter is then a float, by which no scan is pruned; beside `extract` it still is.
Other described types still differ: `bigint` beside a constant or a difference of dates, a float beside `stddev`, and text beside a `CHAR(n)`.

**Attack.** An independent tester ran about 3,200 statements with asyncpg, and 26 with each of pgx, JDBC and node-postgres. None that had been right was wrong. Writes and times were [still cut](s-158-parameters-of-writes-were-cut.md), and `sum(cents) * $1` of a float now [overflowed](s-160-sums-with-the-digits-of-a-float.md).

That pass has since been replaced by [one function for every place](../one-type-for-a-parameter.md).
