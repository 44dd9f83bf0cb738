# W-157: A driver gets a `ROW` value as text (open)

An independent tester of clients suspected it, and it was confirmed. `SELECT ROW(1, 'a b')` is described as `text`, and in PostgreSQL as `record`. The characters are the same,
but psycopg gives the string `(1,"a b")` where it would give a tuple.

**Cause.** Silt has no type `record` for a result, and prints a row before it is sent.

**What was tried.** No fix was. A driver may ask for a `record` in binary, with the type of each field, so changing only the description would break the drivers that read the text today.

**Test.** A case in `tests/bugs/portals.py`, which is expected to fail.
