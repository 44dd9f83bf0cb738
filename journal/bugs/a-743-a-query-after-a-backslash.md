# A-743: A backslash hides the query of a logged `CREATE TABLE`

**Found by** an independent test of the fix of [A-564](a-564-query-of-values.md), by a model.

**How it showed.** Under `NO_BACKSLASH_ESCAPES`, a session logged `CREATE TABLE made (a TEXT DEFAULT 'c:\') SELECT f()` as a statement. The mirror lacked the function's updates, with no `error`. So it did under `ANSI_QUOTES`, and for `1.0SELECT`.

**Cause.** The statement's words were divided as under the default `sql_mode`, and a number was taken to end only at a space or a sign.

**Fix.** Quotes end as the event's own `sql_mode` says, and MariaDB's brackets are quotes. A keyword may follow a number directly. If a quote never ends, or the text is not UTF-8, the words of a query count wherever they stand.
To doubt every backslash would be simpler, but a comment such as `'a user\'s table'` would then cause a copy of every table.

**Tests.** The cases of A-743. Only a unit test has brackets, open quotes and other encodings.

**Cost.** A `CREATE TABLE` that is not in UTF-8 causes a needless copy if it has `select`, `values` or a second `table` anywhere.

The first fix took a column called `etable` for a number and a keyword, and made a needless copy. An independent test, by a model, found that, and the unit test now has it.
