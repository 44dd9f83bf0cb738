# Schemas, views that follow their tables, and temporary tables

**The problem.** dbt, pandas and the BI tools stopped at `CREATE SCHEMA`, `CREATE TABLE AS`, a temporary table or the renaming
of a view, and a mirror of 800 databases needs a schema for each. These choices were made by reasoning about the log, not
by measuring alternatives. The only figures are at the end.

## A name is a pair, stored as one string

The catalog, the privileges and every DDL entry of the log held a name as a string. Three ways to add the schema were considered.

| option | why not |
|---|---|
| A second field beside each name | Every stored type with a name changes, and old log entries need a second decoder. |
| `schema.name` in the same string | An existing table may have a dot in its name. |
| **A type with two parts, stored as `schema`, a zero byte and `name`, and bare for `public`** | Chosen. Old data reads as it is, and the compiler found every place that had assumed one schema. |

## A view records what its names meant

A view is SQL text. Before, renaming a table rewrote the text of its views on the query node. That gave up if a `WITH` query had
the same name, and could overwrite a view that someone replaced meanwhile. Writing the schema into the text when the view is made
would have needed a second implementation of the scopes of `WITH`, on which answers would then depend.

Instead the planner reports which table each written name led to, and the view keeps that map. The log updates the map in the
same step as a rename. Only the *display* of a definition rewrites text.

## Namesakes

The planner's passes knew a table by the last part of its name. Comparing with PostgreSQL showed that `a.t JOIN b.t USING (k)` had
become a cross join. Rather than teach every pass about schemas, a first pass gives such tables aliases of their own.

## Races between names and ids

DDL finds a table by its name when it commits, and a write finds it by its id. Swapping tables makes the two disagree:

```
A: BEGIN; TRUNCATE t; INSERT INTO t …
B: ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t
A: COMMIT                                  would empty the new table, and fill the old
```

So such a transaction tells the log which table it expects each name to mean, and fails with `40001` otherwise. The first
version did that only for DDL. That was a wrong guess: a blind write takes no snapshot of its own, so the second `INSERT` of a
transaction could go to a table that had been swapped out before the statement began. A test showed it at its first try. A snapshot
for every statement would cost feeds a round trip each, so these writes send the same expectation instead.

## Temporary tables are ordinary tables

Keeping them on the query node would have been faster, but they would have needed their own storage, their own commit beside the
log's, and a way into distributed plans. In a private schema they need none of that, and only have to be dropped. Their session
cannot be trusted to do so, so its node and the log's leader both look for schemas that have no session. A session whose node was
only paused then finds its tables gone. `DELETE FROM t` must not fall through to a permanent `t`, so it fails instead.

## Not done

PostgreSQL gives every role `TEMPORARY` on a new database. Changing that default here would make a log node that replays old
entries disagree with one that starts from a snapshot, so the privilege has to be granted.

## Figures

One run of an unoptimised build, on one machine that was busy with other work (a load average of 100 on 32 cores), through psycopg:

| what | seconds |
|---|---|
| Create 800 schemas in one transaction | 1.3 |
| Create 2,400 tables in them, three to a transaction | 14.5 |
| Create 800 views in one transaction | 5.3 |
| Build a table and swap it in, among all those | 0.03 |
| Read one schema's rows of `information_schema.columns`, which plans every view | 0.4 |
| Drop the 800 schemas with `CASCADE` | 0.4 |
