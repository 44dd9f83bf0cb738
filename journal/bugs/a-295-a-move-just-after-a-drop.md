# A-295: A moved store is taken for whole although it lacks a table that was just dropped

**How it showed.** An independent test of the fixes of answers and loads, by a model, found [A-272](a-272-a-move-without-the-past.md) again.

**Cause.** A dropped table is in no manifest until the next checkpoint.

**Fix.** The files of unsaved tables are looked for too.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** None that is known.
