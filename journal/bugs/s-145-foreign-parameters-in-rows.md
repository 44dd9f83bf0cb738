# S-145: An `inet` parameter was still compared as a text in a row, or by `DISTINCT ON`

**How it showed.** In an independent review of [D-104](d-104-foreign-parameter-through-a-subquery.md), `DISTINCT ON (id) … ORDER BY id, a` put `10.0.0.1` before `9.0.0.1`. So did a comparison of the fields of `ROW($1, $2)`.

**Cause.** The check knew only a plain sort, and followed a value into arrays but not into rows.

**Fix.** It knows both.

**Test.** The case.

**Cost.** Those queries get `0A000`. A row that also has a string of a table is followed too, so a comparison of only that field with a literal is refused as well.

**Check.** An independent tester read the later change of the case. It only adds statements, so it is no less strict, and it fails on the release before that change.
