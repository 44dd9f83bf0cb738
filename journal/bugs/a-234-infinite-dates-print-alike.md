# A-234: A replaced view keeps its old rollup if only an infinite date differs

**How it showed.** An independent test of rollups, by a model, corrected `'-infinity'` to `'infinity'`, and the count stayed.

**Cause.** That of [M-3](m-3-arrays-that-print-alike.md): both dates print alike.

**Fix.** That of M-3.

**Test.** Its case in `tests/bugs/rollups/rollup_forms.py`.

**Cost.** None beyond that of M-3.
