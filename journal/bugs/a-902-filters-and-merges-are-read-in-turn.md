# A-902: A number is typed by the wrong place in an aggregate's `FILTER`, and in a `MERGE`

**How it showed.** An independent test of the fix of [A-781](a-781-the-place-that-is-read-first.md), by a model, compared one untyped `0.1` with a `REAL` and a `FLOAT8`. An `array_agg` lacked a row, and a `MERGE` stored false for true. J-9's fix caused both.

**Cause.** PostgreSQL reads `FILTER` before an aggregate's `ORDER BY`, and each `WHEN` with its action. Silt read that `ORDER BY` first, and all conditions before any value.

**Fix.** Both are put in PostgreSQL's order.

**Test.** Its cases in `tests/bugs/protocol/later_places.py`.

**Cost.** None was measured.
