# One type for a parameter

**The problem.** `Bind` pasted an untyped value into each of its places as a quoted literal, which each place read in its own type. `Describe` had a second inference.
So `SELECT d * $1, k / $1` with `2` divided as integers, where PostgreSQL makes the parameter a double at its first place.
Five patches had each mended some shapes on one path ([J-9](bugs/j-9-a-number-with-several-places.md), [A-781](bugs/a-781-the-place-that-is-read-first.md),
[A-900](bugs/a-900-a-number-that-group-by-repeats.md) to A-902), and fell back in silence for the rest. They also looked at the value, to save a plan when it seemed harmless, and `2` seemed harmless.
Of 825 statements on `89f9c351`, a review by a model found 23 wrong without `Describe` and 27 with it.

**The rule.** One function, `first_types`, serves `Bind`, `Describe` and `EXECUTE`, for queries and writes. It sees the whole statement and no value. The answer is the type of the first place in
PostgreSQL's order of reading, or `42P08`. A write is shown to it as a list of clauses, each a query, so the function knows nothing of `UPDATE` or `MERGE`.

## How a place's type is found

|option|outcome|
|-|-|
|Plan the statement as it is, and use the type if all places agree|A plan has no order of reading, so this settles nothing when they differ. It is now the last resort, after the next two.|
|A placeholder of its own in each place|Chosen. It fails if `GROUP BY` repeats an expression, since the copies then differ.|
|One placeholder for the places that are in the same words|Chosen as the second try. `floor(k / $1) * $1` as a key is an everyday histogram, and its two places want an integer and a double. Table names and parentheses do not count, which closes A-960. A needless sharing can only refuse.|
|Plan with a probe value, and see what it is cast to|Not built. Planning reads literals, and no text is a valid `SMALLINT`, date and UUID at once.|

**A wrong guess.** One plan was expected to do. It does not if a later place cannot be planned without the type, as in `day >= $1 AND day < $1 + 7`, or `$1 * $1`. `89f9c351` could not run those either.
When the whole fails, each first place is planned with nulls for all that is read after it, which is PostgreSQL's own sequence. The result is only a start: the whole is then planned with those types in the later places.
The same rounds settle `d * $1 > 0 AND k * $1 > $2`, where one type changes what another's first place wants.

**More than numbers and times.** The design named only those. But a UUID, a boolean or a `JSONB` that is later cast to text is spelled anew by its type, so the rule holds for every type but strings.
Strings stay quoted literals, since drivers declare dates as texts. Their trailing spaces keep [their own pass](../crates/query/src/planner/parameter_spaces.rs), which does look at the value.

**Where PostgreSQL refuses.** Taking the first type there could lose data: `VALUES ($1, $1)` for a date and a timestamp would cut the time of day. So that is `42P08`, as is a string in the first place with a number in a later one.
`$1 IS NULL OR k = $1` is still answered, since its first place wants nothing.

## Where the types are kept

|option|outcome|
|-|-|
|In the prepared statement, at its first `Bind`|Not built. node-postgres and psycopg parse an unnamed statement each time, and would pay a plan and a snapshot for every run.|
|On the node, by the text, while its names mean the same tables|Chosen. It shares that check with the generic plans, and uses the catalog that the run has anyway.|

A generic plan has a placeholder for each place, with its column's type. It is used only if those read the value alike: they are one type, or all integers, or all times and the value is a plain date.

## What it cost

The first run of a statement that repeats an untyped parameter is planned once more, or a few times. Later runs pay a look-up.
At first each write also walked its syntax tree, and a blind insert that repeats a parameter took 3.6 to 3.8 ms against 3.1 to 3.6. So the parse cache now keeps which parameters are repeated.

This is the query node's CPU for one run of a named statement that was not described, in ms, over three alternating rounds. Both builds were unoptimised, they differ in other commits too, and the machine was very busy.
The two controls repeat nothing, and differ by as much as the others do. So this rules out a second plan for each run, but not a change of a tenth.

|statement|before|after|
|-|-|-|
|A row by its key (control)|6.4 to 7.1|7.3 to 7.8|
|An insert (control)|3.6 to 4.1|3.6 to 3.9|
|A query with a generic plan|13.2 to 13.4|15.0 to 15.5|
|A query that is planned each time|21.3 to 22.9|22.5 to 25.9|
|An update by key|9.8 to 11.4|10.8 to 12.0|

The function replaced three files and several functions, but the code is about 400 lines longer, where the design expected 200 fewer. The cache, the rounds and the shared placeholders were not in that estimate.

**Tests.** `tests/bugs/protocol/one_type.py` generates 1,000 statements from places, types and clauses, and runs each with and without `Describe`. PostgreSQL 15 judges the described types, the rows and the table after a write.
Of the 1,548 runs that PostgreSQL answers, 264 differ on `89f9c351`, counting its errors and its described types. None differs now, and none of the plain comparisons and arithmetic is refused.

**Limits.** A first place with no typed neighbor, such as an argument of `corr`, is refused if a later one wants a number. If no place at all has a known type, the parameter stays a quoted literal.

## The attack

A model that had not written it sent some 200 statements with arrays, rows, set operations, frames and writes, and 140 kinds of place beside a repeated parameter, to this build, `89f9c351` and PostgreSQL 15.
It also tried binary values, and kept types across DDL, temporary tables and rollbacks. No answer was wrong, but two forms that `89f9c351` answers were refused:

- `x LIKE ANY ($1)` got `0A000` if any parameter of its statement was repeated. The probe took away the parentheses that belong to `ANY`.
- Bytes got `42P08` in any later call that also takes a text, such as `length($1)`. That refusal is now only for `||`.

Left as they are: a parameter that becomes a `SMALLINT` takes any `INT`, where PostgreSQL gives `22003`. And each row of a `VALUES` that computes something is planned by itself, so the first run of a long one
that repeats a parameter is dear: 8 s of CPU for 1,000 rows, unoptimised and on a busy machine.
