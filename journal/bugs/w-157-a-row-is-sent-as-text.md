# W-157: A driver gets a `ROW` value as text

An independent tester of clients suspected it, and it was confirmed. `SELECT ROW(1, 'a b')` is described as `text`, and in PostgreSQL as `record`. The characters are the same,
but psycopg gives the string `(1,"a b")` where it would give a tuple.

**Cause.** Silt has no type `record` for a result, and prints a row before it is sent.

**Fix.** A result's rows are described as `record`, and have its binary form, with the type of each field. A table's whole row has a type of its own in PostgreSQL, which psycopg leaves as a string. The plan cannot tell the two apart, so rows stay `text` in a
query that writes no `ROW`.

**Test.** A case in `tests/bugs/protocol/portals.py`, in text and in binary.
