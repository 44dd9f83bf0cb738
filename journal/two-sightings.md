# Two sightings of wrong answers

## `DISTINCT ON` above grouping sets

An earlier tester had 32 differences from PostgreSQL among 3,400 random queries, and had not read them all. Its generator was not kept, so `tests/bugs/sql/distinct_sets.py` is a new one. These runs are of `89f9c351`.

|run|differences|cause|
|-|-|-|
|3,400 queries|130|All have `WHERE k = 1`. PostgreSQL 15 takes that key to be constant above the sets too, where it may be null, and drops it from a sort or a partition.|
|6,800 with more kinds of key, and `BETWEEN 1 AND 1` for the judge|4 of 6,606|Silt's. With the keys `+j` and `j IS NULL`, it read `(+j) IS NULL` from the second, because DataFusion drops the sign.|

The plan was to refuse `DISTINCT ON` with grouping sets if any difference was Silt's. But those four are just as wrong without `DISTINCT ON`, and so is `j::int IS NULL`, where PostgreSQL drops the cast and DataFusion does not.
That refusal would have closed nothing. Instead, a value is refused if it differs only in signs and casts from a key that is computed from another key. It extends [Q-126](bugs/q-126-two-spellings-of-a-rolled-up-key.md).

## A `name` beside a `CHAR`

`'a '::text = ANY (ARRAY['b'::char(2), 'c'::name, 'a '::text])` was false. Silt gives a list the first of its types of string, so all became `CHAR`s and lost their spaces. PostgreSQL makes them `name`s, which keep them.
The same held for `CASE`, `coalesce`, `greatest`, `VALUES` and `UNION`. Such a list is now refused. For that, a cast to `name` keeps its type through the plan, where it had been a plain text.
