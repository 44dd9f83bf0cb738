# Running dbt and Superset

**The problem.** Schemas, `CREATE TABLE AS`, temporary tables and `MERGE` were written for dbt, but no real dbt had run on them.

## How to use dbt's suite

`dbt-tests-adapter` is a library of classes, from which each adapter derives the tests that suit it and overrides what differs.
Choosing the classes by hand would have let us choose the score. So [`test_adapter.py`](../tests/dbt/test_adapter.py) derives a test
from every class, overrides nothing, and PostgreSQL decides which tests count. [The results](../docs/dbt.md#dbts-own-suite) are in
the documents.

No test of the suite noticed the wrong type that is described below. So there is also a project of our own, whose rows are compared with
PostgreSQL's after each of three builds. It fails without that fix. Three of the suite's tests failed only on the wording of two
errors, which now have PostgreSQL's words.

dbt never retries a `40001`, so we expected its threads to fail when they drop the same views at once. They did not: 80 models, with each view
over several tables, were built four times on 24 threads with no error.

## The type of a computed `NUMERIC` column

`CREATE TABLE t AS SELECT 1.5` made a `NUMERIC(2,1)`. An incremental model makes its table that way and inserts into it on later runs,
so a later 1.25 became 1.3 with no error. PostgreSQL makes a plain `NUMERIC`, in which each value has its own scale. Silt has one scale for a column.

| the column becomes | for | against |
|---|---|---|
| `NUMERIC(38, s)`, with the expression's scale | It prints as in PostgreSQL. | It still rounds later rows silently. |
| the same, but a write that would be rounded fails | Nothing is lost silently. | It needs a new kind of column, and the model still fails. |
| **plain `NUMERIC`, which is `NUMERIC(38,16)`** | It is the type that PostgreSQL reports, and rounds only beyond 16 places. | It prints 16 places, and a value with more than 22 whole digits is an error. |

The options were not timed. A column or a cast that declares its digits keeps them, as in PostgreSQL. The pass that tells `JSONB` from
text already followed each column through the plan, so it now follows those too. For the same reason the catalog shows no
digits for a view's computed column, because dbt casts the rows of a unit test to the types that it finds there.

## Sequences in a dump

`pg_dump` creates a sequence, says which column owns it, and only later makes it that column's default. Silt's sequences are
[parts of columns](keys-that-silt-makes.md#sequences). Making them objects of their own would have needed dependencies, privileges and a
second way to reserve values. Remembering the statement in the session would have acknowledged something that a crash forgets. So a new
sequence waits in its schema, durably but without giving values, until a column takes it. A sequence that several tables share, or
that has a name of its own, is refused.

## Installing the tools

dbt-core 1.12 could not be installed, because one of its dependencies downloads a program from outside the package index. Superset
6.1.0 does not start with the newest versions of its own dependencies. So each has an environment of its own, with every version
pinned. They took 25 s and 78 s to install on a busy machine, so both are in `make test`.
