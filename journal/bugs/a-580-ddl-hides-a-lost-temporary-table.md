# A-580: DDL hides the loss of a temporary table

**How it showed.** An independent test of the fixes of transactions, by a model, lost a temporary table to a pause, ran other DDL, and then emptied the permanent table of the same name. No release had it.

**Cause.** The fix of [A-523](a-523-an-empty-temporary-schema.md) took a schema that was gone for an empty one.

**Fix.** Only a schema that exists can be noted as empty.

**Test.** Its cases in `tests/bugs/protocol/pooled_sessions.py`.

**Cost.** None.
