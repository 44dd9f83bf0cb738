# A-686: A parameter between a `VARCHAR` and a `CHAR` ignores the former's spaces

**How it showed.** An independent test of the later fixes of transactions, by a model, got a row that PostgreSQL leaves out.

**Cause.** A range whose subject is a parameter was taken apart only if that ended in a space. Left whole, all three operands were trimmed.

**Fix.** It is also taken apart if the query names a `CHAR(n)` and reads a table with a `VARCHAR`. The low end then gives the parameter its type.

**Test.** Its cases in `tests/bugs/writes/beside_ddl.py` and `tests/bugs/writes/straddlers.py`.

**Cost.** Such a query is planned twice more.
