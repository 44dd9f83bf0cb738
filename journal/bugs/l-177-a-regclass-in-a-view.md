# L-177: A `regclass` in a view was looked up by each reader

**How it showed.** An independent tester of the operator's tools found it. A view with `attrelid = 't'::regclass` showed the columns of another table under another search path, or after a renaming.

**Cause.** Only the names in `FROM` were bound when the view was made.

**Fix.** A literal that is cast to `regclass`, and that names a user's table or view, is bound with them. It follows a renaming, also in a dump.

**Cost.** As in PostgreSQL, a table that a new view names in this way cannot be dropped without `CASCADE`.

**The attack.** An independent tester renamed, moved, altered and dropped such tables, also as dbt does, and tried odd names and other roles. It found [L-194](l-194-a-regclass-in-a-closed-schema.md) and the last part of [L-196](l-196-views-that-are-not-restored-or-replaced.md).

**The rest.** A name with no cast, as in `pg_relation_size('t')`, is now bound too. A new view is refused a name that it cannot be bound to: that of a sequence, an index, a temporary table or a view above it. An older view with a name that
it is not bound to gets `55000`, since nothing says what the name meant.

**Tests.** The cases of L-177.
