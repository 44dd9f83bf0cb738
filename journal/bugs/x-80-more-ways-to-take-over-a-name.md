# X-80 to X-82: Other ways to take over a name in another role's view

An independent review attacked the fix of [X-70](x-70-column-takes-over-a-name.md), with the same view. Each of these showed the hidden row to the owner of `t`.

**X-80.** The owner renamed `t` to `public."written rows"`, and read the view in a `RETURNING`. That was the name under which a statement hands its rows to its own query, so the view read
those, with whatever columns they had. Such a table also made other roles' `RETURNING` fail with `42501`. The four names of this kind are now in the schema `silt`, where no table can be.

**X-81.** The search for names that a new column could capture went by the table's columns, so it found none once the owner had dropped them all. It also passed over qualified names, which
Silt looks for further out if the inner table lacks the column. A view is now rewritten in both cases.

**X-82.** A view that could not be planned was rewritten, but nothing could check that it kept its columns. With the alias that marks a rewritten table, the owner's own view passed a new column on.
The names of the columns under such a view may now change only if every view above it has the same owner as it, or belongs to the role that makes the change. The commit also relies on all the views
above it, however indirectly: one that was made meanwhile had escaped the check of X-70.

**Tests.** The cases of those ids.

**Cost.** That refusal, with `2BP01`. Mend the view first, or alter the table as a superuser.
