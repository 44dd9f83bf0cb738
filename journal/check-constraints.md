# Enforcing `CHECK`, and refusing foreign keys (K-19)

**The problem.** Both were accepted with a notice, which most drivers and dbt never show, and a row that broke one was stored. Writes are blind, so no fix could add a round trip to an upsert.

## Where a check is tested

| option | result |
|---|---|
| In the delta, which merges partial updates | It applies an entry after the client has been answered, and has no SQL. |
| On every batch that a transaction keeps | It is one place. But proposed rows pass there too, and so do rows that a rewrite only moves, which `NOT VALID` lets stay. |
| **On each finished write, by one query for each batch** | The conditions mean just what they do in a query. The same call serves a redone statement, a write that another's `ALTER` has converted, and the tasks of a load. |

A table with no check pays one test of its schema for each statement. One with two checks of integers took about twice as long to write, by the method of [the other writes](what-blind-writes-promise.md#what-it-cost) but in a
build with no optimisation: 20 to 22 ms for a row against 10 to 15, and 2.1 to 2.4 s for a `COPY` against 0.9 to 1.2. An optimised build was not timed. The conditions are planned for each batch, and keeping that plan was not tried.

A partial update was first meant to read its row whenever it left a checked column out. That is nearly always, and it would have made racing feeds conflict on their busiest keys.
But a stored row already meets a check of which the update sets no column, and a new row is the proposed one. So the row is read only if a check mixes set and kept columns, or if the proposed row would not do as a new one.
Its read set then asks for unchanged rows, where hints need only be fresh, and a conflict tests those keys again.

## How it is kept

The text is cut at each column, and the columns are kept by id. So the log can follow a rename and a drop with no parser, and no old entry is decided otherwise. To rewrite the text with each `ALTER`, as for views, would have needed the planner on every path that alters a table.
The checks of a `CREATE TABLE` are added by a second step, like those of an `ALTER`, so there is one way to define them.

## Foreign keys

To enforce one, each insert would read the parent, and each delete would search the children with no index. Feeds also deliver a child before its parent. So a foreign key is refused unless it says `NOT ENFORCED`.
Dumps and ORMs cannot say that, so `silt.foreign_keys = not_enforced` says it for them. It is off because an application that relies on its keys must be stopped once, and not told in a notice.
Such keys are left out of `pg_constraint`, where tools would take them for enforced and look for the tables that they name.
