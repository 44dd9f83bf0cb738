# PostgreSQL's catalogs, for tools that look deep

## The problem

psql's `\d` worked, but SQLAlchemy's reflection, JDBC's metadata, ADBC, DuckDB's `ATTACH` and `pg_dump` each failed before they read
a row. Each stopped at a different missing view, column or function, and more hid behind the first. The catalogs had grown by one
column for each complaint, and a shortcut answered any `SELECT` from seventeen of them with no rows, without planning it.

## Declare everything, and fill what means something

We took the name and type of every column of every relation from a running PostgreSQL 15, into `catalogs.txt`. A query in
`views.sql` gives only the columns that say something, and the planner adds the rest as constants. A relation with no query is empty.
A test compares the declarations with PostgreSQL's, and reads every relation.

| option | why not |
|---|---|
| One more view for each error | It never ends: the next release of a tool asks for another column. |
| Write every column of every view in SQL | About two thousand columns, nearly all constant, would hide the few that matter. |
| Keep the shortcut for empty catalogs | It gave no row for `max(x)`, and no real columns for `*`. General decorrelation had made it unnecessary: without it, all of psql's and `pg_dump`'s queries of those catalogs planned. |

## Types that Arrow does not have

A `regclass` must join and sort as a number and print as a name. `pg_dump` parses `indkey` as `1 2`, and subscripts of it begin at 0.
asyncpg reads `typdelim` as one byte, and recurses for ever if its own `$1::oid[]` is described as `bigint[]`.

The pass that tells `JSON` from `TEXT` already carried a type through the whole plan, so it now carries these too, and puts in a call
where such a value becomes text. We considered Arrow's field metadata and did not try it, because DataFusion decides for itself which
casts and unions keep metadata. A result column of such a type is sent as `text`, since its binary form would have to be the OID.

## What else the tools needed

- asyncpg looks up a type with a recursive query that refers to its outer row. Its rounds now carry the domain's columns.
- `set_config` is a function, but a query cannot change its session. It notes its changes, and the session makes them at the end.
- `pg_table_size` must count the delta, and a function cannot wait for other nodes. The planner gives it a subquery of `silt.tables`.
- `\dt silt.*` needs Silt's own tables in `pg_class`, and then `pg_dump` would dump them. They are members of a built-in extension,
  which it skips.
- A view's OID was a hash of its name. Views now have ids, in data version 11.

## Speed

The `silt` tables are made when they are scanned. They now skip the rows that an equality on a name or an OID rules out, and the
columns that are not read. Finding a view's columns means planning it, so those are cached for as long as the view and its tables
are unchanged. We did not cache whole catalogs.

These are single runs through psql, with 800 schemas, 3,200 tables of 15 columns and 800 views. Silt's own crates were built without
optimisation, and the machine had a load of about 70 on 32 cores, so they are upper bounds.

| command | seconds |
|---|---|
| `SELECT 1` | 0.08 |
| `\dt *.*` | 0.12 |
| `SELECT count(*) FROM information_schema.columns` | 0.18 |
| `\d+` of one table | 0.87 |
| The first `\d`, which plans every view | 1.61 |
| `pg_dump --schema-only` | 7 |

The dump first took 52 seconds. We blamed its 800 calls of `pg_get_viewdef`, each of which indexed every relation, but fixing that left
41. `pg_dump --verbose` showed 36 of those in one query, of all columns, with a correlated subquery. Decorrelation took every `silt` table
for one that may change between two scans, and so kept 50,000 outer rows as one constant array. Only the tables that ask other nodes
can change. With the others scanned again, that query takes 1.6 seconds.

## What is left

A query without `ORDER BY` often gets PostgreSQL's catalogs in a convenient order, and tools rely on that by accident. ADBC collects the
columns of a primary key so, and on Silt it sometimes sees them in another order. [The other differences](../docs/tools.md#the-catalogs)
are listed for users.
