# A fence for writes that are open while a column is moved

```
A: BEGIN; INSERT INTO t VALUES (3, NULL)
B: ALTER TABLE t ADD is_live BOOL
B: UPDATE t SET is_live = deleted_at IS NULL      misses row 3
B: ALTER TABLE t DROP deleted_at
A: COMMIT                                         row 3 would have a null in is_live
```

PostgreSQL makes the first `ALTER` wait for A. Nothing in Silt waits for an open transaction, so A must fail.

## The problem

The check compared the schemas of then and now, and let a write pass if it was null in the dropped column. But an `UPDATE` can map a null to anything
([A-903](bugs/a-903-a-null-across-a-columns-move.md)). Two schemas also do not say which `ALTER` came first, so a `DROP` and then an `ADD` failed writes for nothing
([A-904](bugs/a-904-a-drop-and-then-an-add.md)).

## The options

| option | verdict |
|---|---|
| Judge the values | No value is safe, and neither is a column that the statement left out. |
| Ask whether the table was written in between | An `UPDATE` that finds no row writes nothing ([A-787](bugs/a-786-writes-across-a-columns-move.md)). |
| Have the `ALTER` wait | It would close [A-788](bugs/a-788-a-lone-copy-across-a-columns-move.md) too, but the log does not know of open transactions. It was not tried. |
| **Record the order of the `ALTER`s** | Chosen. |

A schema has the version of its last `ADD COLUMN`, and a later `DROP COLUMN` copies that to `moved_in`. A transaction that first wrote the table before that version fails with `40001`, if its rows have lost a
column and the table has kept a new one. Without those two conditions, adding a column and dropping the same one would fail writes too.

SQL's statements set both marks by alterations of their own. So old log entries are decided as they were, and a mirror, whose source only repeats another database's changes, never sets them.

## What it costs, and what it leaves

A write that has no value in the dropped column now fails too, and so does a delete. That brings back A-786: a lone `COPY FROM STDIN` must be sent again. It is part of A-788.

A row that is committed between the `UPDATE` and the `DROP` is still missed. That is a serial order of the four transactions. Only a migration in one transaction excludes it.

## The test

`tests/races` has *moves*: one write is open across such a migration, which the judge replays as a unit. Across a `DROP` and then an `ADD`, the write must commit.
On `89f9c351`, 5 of 100 moves matched no order, and 6 failed for nothing. With the fence, all 100 are right.
