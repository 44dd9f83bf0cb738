# What Debezium changes, and what gives it away

[A source from Kafka](following-kafka.md) promised that nothing changes in silence, but Debezium's defaults change values before Silt sees them. The manual asked for
settings, and said that Silt could not see whether they were set. For the worst of them, a null that arrives as its column's default, that was wrong.

## Nulls that become defaults

| option | verdict |
|---|---|
| Stop at any value that equals its default | It stops well-configured connectors too, at most rows. Not built. |
| Have the user declare the setting | A declaration can be false. Not built. |
| Ask Kafka Connect for the connector's settings | It needs another address and login, and tells nothing of older records. Not built. |
| **Look at `source.snapshot`** | Chosen. |

Debezium leaves that field null once its snapshot is over, and its default is `"false"`. So every later record shows whether the converter replaces nulls. The source stops
at the first such record of a table that has a nullable column with a default, whatever its value, since the snapshot's rows may be wrong already.
**The snapshot's own records tell nothing,** so its rows are served until the table next changes.

Without schemas the database's defaults are unknown. Stopping every such source would stop many that are exact, so the defaults of the user's own table stand in for them.

## What else was found

- **Silt's own columns rounded.** A user's `NUMERIC(12,1)`, `TIMESTAMP(3)` or `REAL` took longer values as `COPY` would.
- **A new column was null in older rows** after `ADD … DEFAULT now()`, after a default that was added and dropped at once, and after a rename. A rename looks like
  a drop and an add, so a new column in the place of one that has gone stops the source, sometimes for nothing.
- **A table was made from whichever partition answered first.** If that record was newer than an `ADD COLUMN … DEFAULT 7`, older rows in other partitions got a null.
  It is now made from the earliest record.
- Intervals in microseconds, `TIMETZ`, times in milliseconds, decimals as floats, bytes as text and wrapped unsigned numbers all show in the schema, some only beside the user's type.

A plain `NUMERIC` loses its trailing zeros, and the schema does say that the column is one. It does not stop the source, because the type is common and every number is still equal.

## The switch

`WITH (inexact_values = true)` turns these checks off. It is for a connector that belongs to someone else, or a topic whose old records cannot be written again.
