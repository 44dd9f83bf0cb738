# A-799: A view is not restored if only a whole row needs its grouped key

**How it showed.** A model's check of the fix of [A-780](a-780-an-alias-that-looks-like-a-type.md) dumped `SELECT to_jsonb(c), sum(n) … GROUP BY c.id`. Neither Silt nor PostgreSQL restored it.

**Cause.** Only plain columns were seen to need a key. A whole row, a named window, a direct argument and an `ORDER BY` outside parentheses were not, so a dump created the view before the key.

**Fix.** These are written out as plain columns in the copy that is searched.

**Test.** Its case in `tests/bugs/dumps/spelled_views.py`.

**Cost.** A bare column that has the name of a joined table may list that table's key needlessly.
