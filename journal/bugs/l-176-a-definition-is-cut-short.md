# L-176: A view's definition was cut short after an alias such as `settings`

**How it showed.** An independent tester of the operator's tools dumped `SELECT k FROM t settings WHERE k = 1`. The restored view had no `WHERE`, and showed every row.

**Cause.** To show a table's present name, the text was read by the stock parser, which reserves other dialects' words, and nothing checked that it had read all of it.

**Fix.** It is read by the parser of stored text, as it is when the view is planned.

**Test.** Two cases in `tests/bugs/dumps/dumps.py`.

**Cost.** None. Check such views in dumps that an earlier build made.

**Attack.** An independent tester dumped and restored such a view twice, and its text stayed the same.
