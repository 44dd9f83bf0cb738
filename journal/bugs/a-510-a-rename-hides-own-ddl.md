# A-510: A rename hides a transaction's own DDL from `CLONE` and `RESTORE`

**How it showed.** An independent test of transactions and DDL, by a model, altered, renamed and cloned a table in one transaction. The clone had the dropped column's values.

**Cause.** The steps were searched for the table's present name.

**Fix.** A clone compares the table's schema with the committed one, and a restore looks for its id.

**Test.** Its cases in `tests/bugs/writes/renamed_guards.py`.

**Cost.** None.
