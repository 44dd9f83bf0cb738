# A-686: A parameter between a `VARCHAR` and a `CHAR` ignores the former's spaces (open)

**How it showed.** An independent test of the later fixes of transactions, by a model, got a row that PostgreSQL leaves out.

**Cause.** By reading, a range whose subject is a parameter is taken apart only if that ends in a space.

**Fix.** None has been tried.

**Test.** Its cases in `tests/bugs/beside_ddl.py`.

**Cost.** None yet.
