# A-297: `CASE` of a `UUID` with two constant arms gets `XX000`

**How it showed.** An independent test of the fixes of answers and loads, by a model, met a panic in a query.

**Cause.** DataFusion's table of constant arms has no place for bytes of a fixed size. That was inferred from the message.

**Fix.** The subject and the arms are compared as texts.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** A cast for each row.
