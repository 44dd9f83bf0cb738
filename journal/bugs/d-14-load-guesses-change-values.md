# D-14: silt load --create guesses types that change values

**Who found it.** The directed review of `d69194e`.

**How it showed.** Two long integer keys beside a fraction became one float. After the first 4 MiB, `007` was stored as 7.

**Cause.** Integers and fractions always made a float, and only a sample was looked at.

**Fix.** A column takes the first type that fits every value, and a float fits only if it keeps the digits. The input is read whole for this.

**Test.** `exact_values::silt_load_guesses_no_type_that_changes_a_value`.

**Cost.** With `--create`, CSV and JSON are read twice. For a bucket, the first reading is on the client's machine, so it is better to make the
table of a very large input by hand.
