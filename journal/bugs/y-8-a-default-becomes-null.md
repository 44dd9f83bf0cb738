# Y-8: Adding a table again turned a newer column's defaults into nulls

Found by an independent test of connectors, by a model. 100 older rows lost their 7.

**Cause.** A default was noted only when Silt added the column.

**Fix.** Each column has its first record, however the table got it. If earlier records lacked it, their rows are then filled in.

**Test.** The cases of Y-8 in `tests/bugs`.

**Cost.** Those rows are written again, and show nulls until then.
