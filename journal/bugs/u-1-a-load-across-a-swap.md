# U-1: A load that a swap overtakes is divided between two tables

**How it showed.** An independent test of loads, by a model, swapped two tables between the files of one load, and found one file in each.

**Cause.** Each statement looks its names up again, and nothing compared them with those of earlier writes.

**Fix.** A transaction remembers what each name meant when it first wrote under it. A later statement that finds another table or column there fails with `40001`, unless the transaction's own DDL put it there.

**Test.** Its cases in `tests/bugs/files/loads_cases.py`. `swapped_names.py` has other statements, columns and savepoints.

**Cost.** A look-up in a small map for each statement.
