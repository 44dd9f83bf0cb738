# A-543: A borrowed `SERIAL` starts again at 1 after `UNDROP` or `BEFORE TRUNCATE`

**Found by** an independent test of undo, restores and rights, by a model.

**How it showed.** The next insert got a value that a restored row had.

**Cause.** The manifest of departed tables lacks the lender, and a restore undid a restart only of the table's own sequence.

**Fix.** The catalog notes how far each borrowed numbering had come when its table departed. A restore moves the lender's sequence past that, if its role owns the lender.

**Cost.** A few bytes for each such table. One that `1cfe6aed` dropped or truncated has no such note.

**Tests.** The cases of A-543.
