# TU-6: A value that ends in a space has two types beside a `CHAR(n)`

**Who found it.** An independent test of random statements with parameters, by a model. 28 of 4,809 differed from PostgreSQL, all with a `CHAR(n)`.

**How it showed.** With `'a '`, `WHERE j ->> $1 IS NULL AND code = $1` gave a row that PostgreSQL does not. So did forms with `IN`, `nullif` and `lag`, and `code = current_setting('app.code')` with no parameter.

**Cause.** A string is bound as a quoted literal, whose last spaces are ignored beside a `CHAR(n)`. The pass that makes up for that did not know that a key of JSON and the default of `lag` give a type, and took
an `IN` list's type from another item. A parameter that it found to be a text was not cast in `nullif`, or before `IN`. A setting was put in as a bare literal too.

**Fix.** The pass knows those places, and a setting that ends in a space is cast to a text. **It is still a list of places,** so others may be missing. Binding every string with its type would close the class,
and was not tried: much of the planner wants a bare literal.

**Cost.** None, unless a value ends in a space.

**Test.** The cases of TU-6.
