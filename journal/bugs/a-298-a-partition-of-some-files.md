# A-298: A partition that only some files have is ignored

**How it showed.** An independent test of the fixes of answers and loads, by a model, loaded `old/a.csv` and `region=eu/a.csv` as one row.

**Cause.** Only the values of names that two paths shared were compared.

**Fix.** All paths must have the same set of dropped partitions.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** None that is known.
