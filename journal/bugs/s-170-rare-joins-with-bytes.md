# S-170, S-171, S-172: A parameter that is joined to bytes has the wrong type in rare writes

An independent tester of [S-167's fix](s-164-appended-bytes.md) found these.

**S-170.** With a declared string `ab`, `INSERT INTO s (y, t) SELECT NULL, y || $1 FROM s` stores the text `\x786162`, and PostgreSQL `\x78ab`. In such a write, `tags || $1` gets `22P02`, or appends two items for `{c,d}`.
A bare `NULL` or string for the `BYTEA` counts as a text, so the write is planned again, and every declared string beside `||` becomes a quoted literal. It takes a join of a text to bytes, which may be in a view.
The last release did the same. W-151's fix had put it right, and S-167's brought it back.

**S-171.** With a declared string, `SET y = y || $1, n = length(y || $1)` appends the right bytes, but stores the length of the text `\x78ab`. So it is with `md5`, and in `WHERE` and `RETURNING`.
The step of a recursive query appends the one byte `0xab`. In each, the value for the `BYTEA` already has that type, so the write is not planned again.
PostgreSQL refuses these. The last release joined bytes in every place, so W-151's fix caused it.

**S-172.** In `SET y = y || $1, t = t || $1` with no declared type, PostgreSQL takes the parameter for bytes in both places, and appends `\x6162` to the text. Silt appends `ab`, as the last release did, because each place reads a quoted literal of its own.

**Fix.** Three fixes had each tried to tell when the joined text would later be read as bytes, and each missed a form. So `||` between bytes and a text is now refused with `0A000`, wherever it stands. The second planning of S-167 and the
check of S-169 are deleted. A parameter that is joined to both gets `42P08`.

**Cost.** PostgreSQL takes that operator where a text is wanted, and such a query now needs a cast. `SET y = y || $1` still takes a declared string.

**Tests.** The cases, each beside the form that still works.
