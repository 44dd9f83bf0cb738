# U-4: `--create` guesses a type that moves a time into the next year

**How it showed.** An independent test of loads, by a model, loaded `2026-12-31 23:59:59.999999999` as 2027.

**Cause.** Nanoseconds were looked for only in keys.

**Fix.** Any such column is `TEXT`, with a note.

**Test.** Its cases in `tests/bugs/files/loads_cases.py`.

**Cost.** Whoever wants them rounded must make the table.
