# J-4: After `ALTER … TYPE NUMERIC`, a default has the old column's scale

**How it showed.** An independent test of drivers, by a model, widened `NUMERIC(12,2) DEFAULT 0`, and new rows got `0.00`.

**Cause.** A constant default was kept only as a value of its column's type.

**Fix.** A column of numbers or of a bounded `VARCHAR` keeps its default's SQL too, since data version 17, and a change of type reads that again. A dump shows a decimal's default as it was written.
Keeping it as an expression was rejected, since each write would then evaluate it, and Kafka sources refuse such defaults.

**Test.** Its case, and those in `tests/bugs/sequences/column_defaults.py`.

**Cost.** A few bytes for each such default. One from before the upgrade has no SQL, and is converted as before until it is set again.
