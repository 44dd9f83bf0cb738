# L-190: A dump fails if a sequence is not named after just one column

**How it showed.** An independent tester of the operator's tools gave `a_b.c` and `a.b_c` the type `SERIAL`. Both sequences are `a_b_c_seq`, so one column was restored without its default.
An independent tester of clients found that PostgreSQL's dump fails likewise if a table or its `SERIAL` column was ever renamed, since the sequence keeps its name there. Both restores report errors.

**Cause.** Silt stores no name for a column's sequence, but derives one from the table and the column.

**Fix.** A column may store its sequence's name, since data version 17. `OWNED BY` and an identity's `SEQUENCE NAME` give it. The latter had been ignored, so the dump's `setval` failed and the numbering began again.
A statement that makes, alters or renames a table gives a number to a name that is taken, as PostgreSQL does. The usual name is still derived, so that it follows a rename as documented.

**Test.** The two cases, and those in `tests/bugs/sequences/column_defaults.py`.

**Cost.** DDL on a table with a sequence looks through its schema's tables. Names that clashed before the upgrade, or by two transactions at once, stay so until either table is next altered.
