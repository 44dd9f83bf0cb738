# silt load --create guesses types that change values (D-14, for local files)

**How it showed.** Two long integer keys beside a fraction became one float. After the first 4 MiB, `007` was stored as 7.

**Cause.** Integers and fractions always made a float, and only a sample was looked at.

**Fix.** A column takes the first type that fits every value, and a float fits only if it keeps the digits. Local files are read whole for this. A
bucket is still sampled, because its objects may be far more than the client could read, so a later `007` there still becomes 7.

**Test.** `exact_values::silt_load_guesses_no_type_that_changes_a_value_of_a_local_file`.

**Cost.** With `--create`, local CSV and JSON are read twice.
