# J-5: A `CHAR(n)[]` that is stored in a text column loses its padding

**How it showed.** An independent test of drivers, by a model, stored `'{a}'::char(4)[]` in a `TEXT`, and got `{a}`.

**Cause.** A `CHAR(n)` is held without its spaces, and the assignment printed the array as it was held.

**Fix.** The elements are padded first.

**Test.** Its case, in `tests/bugs/protocol/drivers_cases.py`.

**Cost.** None.
