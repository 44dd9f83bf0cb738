# A-681: A repeatable clone is blamed for another's DDL

**How it showed.** An independent test of the later fixes of transactions, by a model, got `42P01` after another's swap, and `0A000` after its `ALTER`. No release had it.

**Cause.** The fixes of A-508 and A-510 took the repeated snapshot for the committed catalog.

**Fix.** They use the statement's own.

**Test.** Its cases in `tests/bugs/writes/beside_ddl.py`.

**Cost.** None.
