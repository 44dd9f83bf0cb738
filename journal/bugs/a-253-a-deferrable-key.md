# A-253: Rows that moved along a deferrable key were lost

Found by an independent test of a real Debezium, by a model. `SET id = id + 1` left one row of nine.

**Cause.** Each delete removed the row that had just moved in.

**Fix.** A change of key whose old row has more than its key stops the source if it lands on a live row.

**Test.** The cases of A-253 in `tests/bugs`.

**Cost.** Each such change waits for one look-up. A table whose other values are all zeros or nulls is not checked.
