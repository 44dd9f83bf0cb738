# J-6: A transaction copies one table and then empties another of the same name

**How it showed.** It was a lead of an independent test of the fixes of loads, by a model. A transaction ran `INSERT INTO archive SELECT * FROM t`, another session swapped `t`, and `DELETE FROM t` then removed rows that had not been copied. PostgreSQL makes the swap wait.

**Cause.** A transaction remembered what a name meant only once it had written under it.

**Fix.** It also remembers the tables that its statements read. If such a name then means another table or other columns, a write or DDL under it gets `40001`. A second read does not, so a long job outlasts the reload of a table that it only joins.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** A copy of the names of the columns of each table that a writing statement reads. It was not measured.
